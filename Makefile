export PATH := $(CURDIR)/.tools/bin:$(PATH)

# The packages under test/ that `make test` runs. They need no program besides Go.
GO_ONLY_PACKAGES := ./harness/... ./conformance/... ./e2e/etcdapi/... ./operations/...

# The tests of these packages run each cluster on one simulated thread, where the race detector only makes
# them about ten times slower. It covers their code through TestSeeds, which runs many clusters concurrently.
SIMULATED_PACKAGES := ./cmd/kshard-sim $(addprefix ./internal/,coordinator/catalog coordinator/controller/... gateway gateway/watch net/shardclient sequencer)

# The slowest package takes about 16 minutes on 8 cores. The timeout only ends a test that hangs.
TEST_OPTIONS := -timeout 60m $(TEST_FLAGS)

# Packages under test/ run one at a time, because each starts whole clusters.
# Their results are never cached: go test cannot see that they depend on bin/kshard.
CLUSTER_TEST := go -C test test -count=1 -p 1 $(TEST_OPTIONS)

# The packages under test/ that have a target of their own, such as e2e-backup.
E2E_PACKAGES := backup isolation migration promises upgrade
E2E_TARGETS := $(addprefix e2e-,mishandled-disks faults $(E2E_PACKAGES) others)

.PHONY: build build-store build-apiserver demo test simulate simulation-coverage e2e $(E2E_TARGETS) lint tools compare compare-wide bin/compare.test

build: build-store build-apiserver

# Builds bin/kshard and bin/kshard-bench.
build-store:
	go build -o bin/ ./cmd/kshard ./cmd/kshard-bench

# Builds bin/kshard-apiserver, which takes minutes the first time. Kubernetes gets its version from the linker.
KUBERNETES_VERSION = $(shell awk '$$1 == "k8s.io/kubernetes" { print $$2 }' apiserver/go.mod)
VERSION_VARIABLES = gitVersion=$(KUBERNETES_VERSION) gitMajor=1 gitMinor=$(word 2,$(subst ., ,$(KUBERNETES_VERSION))) gitCommit=
build-apiserver:
	CGO_ENABLED=0 go -C apiserver build -o ../bin/ -ldflags '-s -w $(addprefix -X k8s.io/component-base/version.,$(VERSION_VARIABLES))' ./cmd/kshard-apiserver

# Runs a checked load on a temporary cluster, through a move and the death of a leader.
demo: build-store
	bash scripts/demo.sh

# Runs the unit, conformance and operations tests, which need only Go.
test:
	go test -race $(TEST_OPTIONS) $$(go list ./... | grep -vxF "$$(go list $(SIMULATED_PACKAGES) ./internal/simulation)")
	go test -race -tags portablepoll $(TEST_OPTIONS) ./internal/gateway/grpcserver ./internal/net/poller ./internal/net/transport
	go test -race -run '^TestSeeds$$' $(TEST_OPTIONS) ./internal/simulation
	go test $(TEST_OPTIONS) $(SIMULATED_PACKAGES)
	go test -short $(TEST_OPTIONS) ./internal/simulation
	go -C apiserver test -race $(TEST_OPTIONS) ./internal/... ./shim
	$(CLUSTER_TEST) $(GO_ONLY_PACKAGES)

# Runs the simulation's tests at full size: `make test` runs a tenth of the seeds and no hazards.
# The results are never cached, because the coverage test builds its own binary.
simulate:
	go test -count=1 $(TEST_OPTIONS) ./internal/simulation/...

# Prints the part of each package's statements that the simulation's seeds execute.
simulation-coverage:
	go test -count=1 -v ./internal/simulation/coverage $(TEST_OPTIONS)

# Runs the packages under test/ that `make test` does not. Needs `make tools`.
# The parts are separate targets, so that CI can run them on separate CPUs.
e2e: $(E2E_TARGETS)

e2e-mishandled-disks:
	$(CLUSTER_TEST) -run '^TestMishandledDisks$$' ./faults

e2e-faults:
	$(CLUSTER_TEST) -skip '^TestMishandledDisks$$' ./faults

$(addprefix e2e-,$(E2E_PACKAGES)): e2e-%:
	$(CLUSTER_TEST) ./$*

e2e-others:
	$(CLUSTER_TEST) $$(go -C test list ./... | grep -vxF "$$(go -C test list ./faults $(addprefix ./,$(E2E_PACKAGES)) $(GO_ONLY_PACKAGES))")

# Checks the modules, the scripts and the alert rules. Needs `make tools`.
lint:
	go vet ./...
	go -C test vet ./...
	golangci-lint run ./...
	cd test && golangci-lint run ./...
	cd apiserver && CGO_ENABLED=0 golangci-lint run ./...
	cd experiments/log-engine && golangci-lint run ./...
	git grep -lz '^#!.*bash' -- ':!*.md' ':!*.go' | xargs -0 shellcheck
	cd scripts && ruff check --no-cache . && ruff format --no-cache --check . && mypy --cache-dir /dev/null .
	promtool check rules --lint-fatal deploy/monitoring/alerts.yaml
	promtool test rules deploy/monitoring/alerts_test.yaml

# Installs the linters, etcd and the Kubernetes programs into .tools/bin.
tools:
	bash scripts/install-tools.sh

# Measures kshard beside etcd. Needs `make tools`, 16 cores, 64 GiB of memory and 60 GB of disk.
# The servers run on CPUs 0-7 and the load generator on GENERATOR_CPUS.
GENERATOR_CPUS ?= 8-15
COMPARE := cd test/compare && taskset -c $(GENERATOR_CPUS) ../../bin/compare.test -test.bench Comparison -test.benchtime 1x
compare: bin/compare.test
	$(COMPARE) $(COMPARE_FLAGS)

bin/compare.test:
	go -C test test -c -o ../$@ ./compare

# Takes the measures beyond the reference mix once, in about 10 minutes. Each part is a target too,
# such as compare-tails. To enforce the limit of compare-memory, add to COMPARE_FLAGS:
# -storage-memory-limit 4G
WIDE_PARTS := scenarios tails kubernetes kubernetes-tls tls small large large-value memory
WIDE_FLAGS_scenarios := -objects 100000 -measures hot-key,churn,expiry,restart,commands
WIDE_FLAGS_tails := -objects 200000 -measures compaction,leader-kill,snapshot -duration 8s -sustained-seconds 32
WIDE_FLAGS_kubernetes := -objects 0 -measures kubernetes
WIDE_FLAGS_kubernetes-tls := $(WIDE_FLAGS_kubernetes) -tls
WIDE_FLAGS_tls := -objects 50000 -measures latency,reads,writes -tls
WIDE_FLAGS_small := -objects 50000 -value-size 100 -measures reads,writes
WIDE_FLAGS_large := -objects 200 -value-size 1048576 -concurrency 8 -measures reads,writes
WIDE_FLAGS_large-value := -objects 0 -measures large-value -etcd-leader-only
WIDE_FLAGS_memory := -systems kshard -objects 1500000 -measures memory -kshard-flags "--shards 1 --memory-limit 3GiB" \
	-storage-cpus "0 1 2" -server-cpus 3-7
compare-wide: $(addprefix compare-,$(WIDE_PARTS))
$(addprefix compare-,$(WIDE_PARTS)): compare-%: bin/compare.test
	$(COMPARE) -systems etcd,kshard -repeats 1 -warmup 1s -duration 3s -settle-timeout 10s $(WIDE_FLAGS_$*) $(COMPARE_FLAGS)
