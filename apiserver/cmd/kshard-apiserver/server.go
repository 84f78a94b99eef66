package main

import (
	"context"

	"k8s.io/component-base/version"
	"k8s.io/klog/v2"
	"k8s.io/kubernetes/cmd/kube-apiserver/app"
	"k8s.io/kubernetes/cmd/kube-apiserver/app/options"
)

// runServer serves until ctx has ended and the requests have drained.
func runServer(ctx context.Context, serverOptions options.CompletedOptions) error {
	klog.InfoS("Starting kshard-apiserver", "kubernetesVersion", version.Get().GitVersion)
	config, err := newConfig(context.WithoutCancel(ctx), serverOptions)
	if err != nil {
		return err
	}
	completedConfig, err := config.Complete()
	if err != nil {
		return err
	}
	chain, err := app.CreateServerChain(completedConfig)
	if err != nil {
		return err
	}
	preparedChain, err := chain.PrepareRun()
	if err != nil {
		return err
	}
	return preparedChain.Run(ctx)
}
