export PATH := $(CURDIR)/.tools/bin:$(PATH)

# The packages under test/ that `make test` runs. They need no program besides Go.
GO_ONLY_PACKAGES := ./harness/... ./conformance/... ./e2e/etcdapi/... ./operations/...

# Packages under test/ run one at a time, because each starts whole clusters.
# Their results are never cached: go test cannot see that they depend on bin/kshard.
CLUSTER_TEST := go -C test test -count=1 -p 1 -timeout 30m $(TEST_FLAGS)

.PHONY: build demo test simulate e2e lint tools compare

# Builds bin/kshard and bin/kshard-bench.
build:
	go build -o bin/ ./cmd/kshard ./cmd/kshard-bench

# Runs a checked load on a temporary cluster, through a move and the death of a leader.
demo: build
	bash scripts/demo.sh

# Runs the unit, conformance and operations tests, which need only Go.
test:
	go test -race -timeout 30m $(TEST_FLAGS) ./...
	$(CLUSTER_TEST) $(GO_ONLY_PACKAGES)

# Runs the simulation's tests at full size: `make test` runs a tenth of the seeds and no hazards.
simulate:
	go test -timeout 30m $(TEST_FLAGS) ./internal/simulation/...

# Runs the packages under test/ that `make test` does not. Needs `make tools`.
e2e:
	$(CLUSTER_TEST) $$(go -C test list ./... | grep -vxF "$$(go -C test list $(GO_ONLY_PACKAGES))")

# Checks both modules and the scripts. Needs `make tools`.
lint:
	go vet ./...
	go -C test vet ./...
	golangci-lint run ./...
	cd test && golangci-lint run ./...
	git ls-files -z '*.sh' .ci/run | xargs -0 shellcheck
	cd scripts/cluster && ruff check --no-cache . && ruff format --no-cache --check . && mypy --cache-dir /dev/null .

# Installs the linters, etcd and the Kubernetes programs into .tools/bin.
tools:
	bash scripts/install-tools.sh

# Measures kshard beside etcd. Needs `make tools`, 16 cores, 64 GiB of memory and 60 GB of disk.
# The servers run on CPUs 0-7 and the load generator on GENERATOR_CPUS.
GENERATOR_CPUS ?= 8-15
compare:
	taskset -c $(GENERATOR_CPUS) go -C test test ./compare -bench Comparison -benchtime 1x -timeout 0 -args $(COMPARE_FLAGS)
