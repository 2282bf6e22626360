# make run       build, and start a cluster of three nodes in $(DIR)
# make demo      deliver mail through Dovecot, kill the primary in the middle, and count the mail
# make test      formatting, lints and every test, on the release programs
# make deb       the Debian packages emberfs and emberfs-lab, in target/debian
# make planted   target/planted/emberfs, in which EMBERFS_PLANT=BUG switches a bug on
# make next      target/next/debug, a stand-in for the next release, to test upgrades with
# make last-release   .tools/release-0.5, built from the git history, to test upgrades with
# make golden    write the golden bytes and the kept data directory of an unreleased protocol version
#
# scripts/quick builds without link-time optimization, and runs a selection of the tests on real clusters.

DIR ?= .cluster

export PATH := $(CURDIR)/.tools/bin:$(PATH):$(or $(CARGO_HOME),$(HOME)/.cargo)/bin

PROGRAMS := --locked -p emberfs -p emberfs-lab -p emberfs-preload
ALL := --locked --workspace
# Profile-guided optimization. scripts/train writes the profile.
GUIDED := --config 'build.rustflags = ["-Cprofile-use=$(CURDIR)/packaging/emberfs.profdata", \
	"-Cllvm-args=-disable-vp", "-Cllvm-args=-no-pgo-warn-mismatch"]'

# Cargo would take the jobs of `test` for its own limit.
unexport MAKEFLAGS MFLAGS

.PHONY: run demo rocksdb build build-tests test tools lint deb planted next last-release golden

run: build
	target/release/emberfs dev --dir $(DIR)

demo: build
	@scripts/install demo
	target/release/emberfs demo

rocksdb:
	@scripts/install build
	@scripts/build-rocksdb

build: rocksdb
	cargo build --release $(ALL) $(GUIDED)

build-tests: rocksdb
	cargo test $(ALL) --no-run
	$(MAKE) --assume-old=rocksdb next

# The release build leaves most cores idle, so the lints and the tests are compiled beside it.
test: tools rocksdb
	$(MAKE) --jobs=4 --output-sync --assume-old=tools --assume-old=rocksdb lint build build-tests last-release
	cargo test $(ALL) --doc
	EMBERFS_BUILD=$(CURDIR)/target/release cargo nextest run $(ALL)

tools:
	@scripts/install test

lint: tools rocksdb
	scripts/licences
	scripts/lint-scripts
	scripts/known-issues --check
	cargo fmt --all --check
	cargo clippy $(ALL) --target-dir target/lint --all-targets -- -D warnings
	RUSTDOCFLAGS="-D warnings" cargo doc $(ALL) --target-dir target/lint --no-deps --document-private-items

deb: build
	@packaging/build-deb target/release target/debian

planted: build
	cargo build --release $(ALL) $(GUIDED) --example planted \
		--config profile.release.package.emberfs-types.debug-assertions=true
	install -D target/release/examples/planted target/planted/emberfs
	install -t target/planted target/release/emberfs-lab target/release/libemberfs_preload.so

# It shares the compiled dependencies.
next: rocksdb
	CARGO_BUILD_BUILD_DIR=target cargo build $(PROGRAMS) -p emberfs-system --target-dir target/next \
		--features emberfs-system/next-version

last-release: rocksdb
	@scripts/build-last-release

golden: rocksdb
	scripts/quick
	EMBERFS_UPDATE_GOLDEN=1 cargo test $(ALL) --quiet --no-fail-fast --lib --test upgrade golden
