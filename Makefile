# make run       build, and start a cluster of three nodes in $(DIR)
# make demo      deliver mail through Dovecot, kill the primary in the middle, and count the mail
# make test      formatting, lints and every test, on the release programs
# make check     the same on the quick profile, which is built sooner
# make deb       the Debian packages emberfs and emberfs-lab, in target/debian
# make planted   target/planted/emberfs, in which EMBERFS_PLANT=BUG switches a bug on
# make next      target/next/debug, a stand-in for the next release, to test upgrades with
# make last-release   .tools/release-0.6 and release-0.5, from the git history, to test upgrades and old backups with
# make golden    write the golden bytes and the kept data directory of an unreleased protocol version
#
# scripts/quick builds without link-time optimization, and runs a selection of the tests on real clusters.

DIR ?= .cluster

export PATH := $(CURDIR)/.tools/bin:$(PATH):$(or $(CARGO_HOME),$(HOME)/.cargo)/bin

PROGRAMS := --locked -p emberfs -p emberfs-lab -p emberfs-preload
ALL := --locked --workspace
LINTED := $(ALL) --target-dir target/lint --config profile.dev.opt-level=0
# Profile-guided optimization. scripts/train writes the profile. LLVM's cost-benefit analysis would inline the whole
# engine into the polling loop, and take a quarter of an hour over it (journal/guided-optimization.md).
GUIDED := --config 'build.rustflags = ["-Cprofile-use=$(CURDIR)/packaging/emberfs.profdata", \
	"-Cllvm-args=-disable-vp", "-Cllvm-args=-no-pgo-warn-mismatch", \
	"-Cllvm-args=-inline-enable-cost-benefit-analysis=false"]'

OVERLAP = $(MAKE) --jobs --keep-going --output-sync
# The release build is a long chain of single compilers, so whatever runs beside it yields.
BEHIND := nice
BEFORE_CLUSTERS := lint last-release test-crates test-docs
CLUSTER_TESTS := cargo nextest run $(ALL) -E 'package(emberfs-system)'

# Cargo would take the jobs of `test` for its own limit.
unexport MAKEFLAGS MFLAGS

.PHONY: run demo compilers rocksdb tools build build-tests lint deb planted next last-release golden
.PHONY: test check test-crates test-docs test-clusters

run: build
	target/release/emberfs dev --dir $(DIR)

demo: build
	@scripts/install demo
	target/release/emberfs demo

compilers:
	@scripts/install build

rocksdb: compilers
	@scripts/build-rocksdb

tools: compilers
	@scripts/install test

build: rocksdb
	cargo build --release $(ALL) $(GUIDED)

build-tests: rocksdb
	$(BEHIND) cargo test $(ALL) --no-run

# The cluster tests need a quiet machine. All else overlaps, and a failure there does not hide theirs.
test:
	$(OVERLAP) build $(BEFORE_CLUSTERS); status=$$?; \
	$(MAKE) test-clusters && exit $$status

check:
	$(OVERLAP) $(BEFORE_CLUSTERS); status=$$?; \
	scripts/quick && $(CLUSTER_TESTS) && exit $$status

test-crates: tools build-tests
	$(BEHIND) cargo nextest run $(ALL) -E 'not package(emberfs-system)'

# `next` comes last, since it holds the lock that the tests of the crates need to start.
test-docs: build-tests
	$(BEHIND) cargo test $(ALL) --doc
	$(BEHIND) $(MAKE) --assume-old=rocksdb next

test-clusters: tools build next last-release
	@scripts/machine-state
	EMBERFS_BUILD=$(CURDIR)/target/release $(CLUSTER_TESTS); status=$$?; \
	scripts/machine-state; exit $$status

# The lints link nothing, so they need no RocksDB.
lint: tools
	scripts/licences
	scripts/lint-scripts
	scripts/known-issues --check
	cargo fmt --all --check
	ROCKSDB_LIB_DIR=unused $(BEHIND) cargo clippy $(LINTED) --all-targets -- -D warnings
	ROCKSDB_LIB_DIR=unused RUSTDOCFLAGS="-D warnings" $(BEHIND) cargo doc $(LINTED) --no-deps --document-private-items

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
	@$(BEHIND) scripts/build-release 0.6
	@$(BEHIND) scripts/build-release 0.5

golden: rocksdb
	scripts/quick
	EMBERFS_UPDATE_GOLDEN=1 cargo test $(ALL) --quiet --no-fail-fast --lib --test upgrade golden
