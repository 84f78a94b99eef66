// Package e2e tests kshard through unmodified Kubernetes programs: kube-apiserver,
// kube-controller-manager, kubectl and client-go informers. `make tools` installs them.
package e2e
