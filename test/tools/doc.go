// Package tools tests kshard with the programs that surround a control plane's store: kubeadm, the
// static pod manifest and its probes, gRPC proxies, and a misconfigured API server.
package tools
