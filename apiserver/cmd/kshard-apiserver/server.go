package main

import (
	"context"

	"k8s.io/component-base/version"
	"k8s.io/klog/v2"
	"k8s.io/kubernetes/cmd/kube-apiserver/app"
	"k8s.io/kubernetes/cmd/kube-apiserver/app/options"

	"github.com/rovana-cloud/kshard/apiserver/internal/listers"
	"github.com/rovana-cloud/kshard/apiserver/shim"
)

// runServer serves until ctx has ended and the requests have drained.
func runServer(ctx context.Context, serverOptions options.CompletedOptions) error {
	klog.InfoS("Starting kshard-apiserver", "kubernetesVersion", version.Get().GitVersion)
	// Requests need the store until they have drained.
	storeContext := context.WithoutCancel(ctx)
	lookups, err := startFailover(storeContext, serverOptions)
	if err != nil {
		return err
	}
	stores := shim.NewFactory(lookups)
	storeListers := listers.New(stores.FindStore)
	config, err := newConfig(storeContext, serverOptions, lookups.General, stores, storeListers)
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
	if serverOptions.Etcd.EncryptionProviderConfigFilepath != "" {
		if err := chain.GenericAPIServer.AddReadyzChecks(stores.StartDecryptionCheck(storeContext, storeListers.ReplacedResources)); err != nil {
			return err
		}
	}
	chain.GenericAPIServer.AddPreShutdownHookOrDie("kshard-final-bookmarks", stores.StartDrain)
	preparedChain, err := chain.PrepareRun()
	if err != nil {
		return err
	}
	return preparedChain.Run(ctx)
}
