#!/usr/bin/env bash
# Installs the programs that `make lint`, `make e2e` and the benchmarks use into .tools/bin.
# Needs Go and micromamba, and Debian 12's package lists unless promtool is on PATH.
set -euo pipefail

kubernetes_version=1.34.3
newest_kubernetes_version=1.37.2
golangci_lint_version=v2.15.0

repository_root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
binary_directory=$repository_root/.tools/bin

# install_conda_programs ENVIRONMENT "PACKAGE..." PROGRAM...
install_conda_programs() {
  local environment=$1 packages program
  read -ra packages <<<"$2"
  shift 2
  if [[ ! -x $binary_directory/../$environment/bin/$1 ]]; then
    if ! command -v micromamba >/dev/null; then
      echo "micromamba is not on PATH; it is needed to install ${packages[*]} from conda-forge" >&2
      return 1
    fi
    micromamba create --yes --quiet --prefix "$repository_root/.tools/$environment" \
      --channel conda-forge "${packages[@]}"
  fi
  for program; do
    ln -sf "../$environment/bin/$program" "$binary_directory/$program"
  done
}

install_from_conda_forge() {
  install_conda_programs "kubernetes-$kubernetes_version" \
    "kubernetes-server=$kubernetes_version kubernetes-client=$kubernetes_version" \
    kube-apiserver kube-controller-manager kube-scheduler kubectl kubeadm
  install_conda_programs seaweedfs seaweedfs=4.18 weed
  install_conda_programs python-linters "ruff mypy" ruff mypy
  if ! command -v shellcheck >/dev/null; then
    install_conda_programs shellcheck shellcheck shellcheck
  fi
}

# The versions of etcd and etcdctl are pinned in test/go.mod.
install_etcd() {
  go -C "$repository_root/test" build -o "$binary_directory/etcd" go.etcd.io/etcd/server/v3
  go -C "$repository_root/test" build -o "$binary_directory/etcdctl" go.etcd.io/etcd/etcdctl/v3
}

# Builds the newest kube-apiserver from its Go module. The go.mod of k8s.io/kubernetes replaces its
# staging modules by directories that the module does not contain, so their releases are used.
install_newest_kube_apiserver() (
  program=$binary_directory/kube-apiserver-${newest_kubernetes_version%.*}
  if [[ -x $program && $("$program" --version) == "Kubernetes v$newest_kubernetes_version" ]]; then
    return
  fi
  module_directory=$(mktemp -d)
  trap 'rm -rf "$module_directory"' EXIT
  cd "$module_directory"
  module=k8s.io/kubernetes@v$newest_kubernetes_version
  go mod init kube-apiserver-build 2>/dev/null
  upstream_go_mod=$(go list -m -f '{{.GoMod}}' "$module")
  go mod edit -require "$module"
  awk '$2 == "=>" { print $1 }' "$upstream_go_mod" | while read -r staging_module; do
    go mod edit -replace "$staging_module=$staging_module@v0.${newest_kubernetes_version#1.}"
  done
  CGO_ENABLED=0 go build -mod=mod -o "$program" \
    -ldflags "-s -w -X k8s.io/component-base/version.gitVersion=v$newest_kubernetes_version" \
    k8s.io/kubernetes/cmd/kube-apiserver
)

# install_debian_program PATH PACKAGE...
# conda-forge lacks promtool and HAProxy. Installing Debian's packages would start servers, so they are only unpacked.
install_debian_program() (
  program_path=$1 program=${1##*/}
  shift
  if PATH=$binary_directory:$PATH command -v "$program" >/dev/null; then
    return
  fi
  package_directory=$(mktemp -d)
  trap 'rm -rf "$package_directory"' EXIT
  cd "$package_directory"
  apt-get download -qq "$@"
  root_directory=$(realpath "$binary_directory/..")/debian
  for package in *.deb; do
    dpkg --extract "$package" "$root_directory"
  done
  printf '#!/usr/bin/env bash\nLD_LIBRARY_PATH=%q exec %q "$@"\n' \
    "$root_directory/usr/lib/$(uname -m)-linux-gnu" "$root_directory/$program_path" >launcher
  install launcher "$binary_directory/$program"
)

install_from_debian() {
  install_debian_program usr/bin/promtool prometheus
  install_debian_program usr/sbin/nginx nginx
  install_debian_program usr/sbin/haproxy haproxy liblua5.3-0 libopentracing-c-wrapper0 libopentracing1
}

install_golangci_lint() {
  GOBIN=$binary_directory go install \
    "github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$golangci_lint_version"
}

mkdir -p "$binary_directory"
install_from_conda_forge
install_etcd
install_newest_kube_apiserver
install_golangci_lint
install_from_debian
