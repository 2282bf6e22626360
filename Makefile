# make run       build, and start a cluster of three nodes in $(DIR)
# make demo      deliver mail through Dovecot, kill the primary in the middle, and count the mail
# make test      formatting, lints and every test
# make deb       the Debian packages emberfs and emberfs-lab, in target/debian
# make planted   target/planted/emberfs, in which EMBERFS_PLANT=BUG switches a bug on
# make next      target/next/release, a stand-in for the next release, to test upgrades with
# make golden    write the golden bytes and the kept data directory of an unreleased protocol version
#
# RocksDB takes half an hour of one core to compile, and cargo compiles it again for each profile
# and each selection of features. So whatever links it is built in the release profile alone, and
# always as part of the whole workspace.

DIR ?= .cluster

export PATH := $(PATH):$(or $(CARGO_HOME),$(HOME)/.cargo)/bin

# Tested in the dev profile, whose assertions allow bugs to be planted. None may link RocksDB.
PURE := $(notdir $(wildcard crates/core/*)) history sim model
PACKAGES := emberfs emberfs-daemon $(addprefix emberfs-,$(notdir $(patsubst %/Cargo.toml,%,$(wildcard \
	crates/*/*/Cargo.toml testing/*/Cargo.toml))))
RELEASE := --release --locked --workspace

# Cargo would take the two jobs of `test` for its own limit.
unexport MAKEFLAGS MFLAGS

.PHONY: run demo build test lint test-pure test-pure-aside test-shell test-reproductions planted next golden tools deb

run: build
	target/release/emberfs dev --dir $(DIR)

demo: build
	@scripts/install demo
	target/release/emberfs demo

build:
	@scripts/install build
	@ls target/release/build/librocksdb-sys-*/output >/dev/null 2>&1 || \
		echo "The first build compiles RocksDB, which takes about 26 minutes of one core."
	cargo build $(RELEASE)

# Clusters mostly wait for leases to run out, and the pure tests only compute. So those run meanwhile,
# at a lower priority.
test:
	$(MAKE) lint build
	$(MAKE) --jobs=2 --keep-going --assume-old=tools --assume-old=build test-pure-aside test-shell
	$(MAKE) --assume-old=tools --assume-old=build test-reproductions

tools:
	@scripts/install test

lint: tools
	scripts/licences
	cargo fmt --all --check
	cargo clippy $(RELEASE) --all-targets -- -D warnings
	RUSTDOCFLAGS="-D warnings" cargo doc $(RELEASE) --no-deps --document-private-items

test-pure: tools
	cargo test --locked --no-fail-fast $(PURE:%=-p emberfs-%)

test-pure-aside:
	@printed=$$(nice $(MAKE) --assume-old=tools test-pure 2>&1); status=$$?; \
		printf '%s\n' "$$printed"; exit $$status

test-shell: tools build next
	cargo test $(RELEASE) --no-fail-fast $(PURE:%=--exclude emberfs-%)

test-reproductions: tools build
	testing/reproductions/run target/release

deb: build
	@packaging/build-deb target/release target/debian

planted: build
	cargo build $(RELEASE) --example planted \
		--config profile.release.package.emberfs-types.debug-assertions=true
	install -D target/release/examples/planted target/planted/emberfs
	install -t target/planted target/release/emberfs-lab target/release/libemberfs_preload.so

# It shares the compiled dependencies, RocksDB among them, and does not optimize our own crates.
next: build
	@CARGO_BUILD_BUILD_DIR=target cargo build $(RELEASE) --target-dir target/next \
		--features emberfs-engine/next-version $(PACKAGES:%=--config profile.release.package.%.opt-level=0)

golden: build
	EMBERFS_UPDATE_GOLDEN=1 cargo test $(RELEASE) --quiet --no-fail-fast --lib --test upgrade golden
