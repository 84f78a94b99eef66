package main

import (
	"context"

	"k8s.io/apiserver/pkg/registry/generic"
	"k8s.io/apiserver/pkg/server"
	"k8s.io/apiserver/pkg/server/egressselector"
	serverstorage "k8s.io/apiserver/pkg/server/storage"
	"k8s.io/client-go/tools/cache"
	"k8s.io/component-base/version"
	"k8s.io/klog/v2"
	"k8s.io/kubernetes/cmd/kube-apiserver/app"
	"k8s.io/kubernetes/cmd/kube-apiserver/app/options"

	"github.com/rovana-cloud/kshard/apiserver/internal/failover"
	"github.com/rovana-cloud/kshard/apiserver/shim"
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

// newConfig returns upstream's configuration with all changes of this program.
func newConfig(ctx context.Context, serverOptions options.CompletedOptions) (*app.Config, error) {
	egressLookup, err := startFailover(ctx, serverOptions)
	if err != nil {
		return nil, err
	}
	serverOptions.Etcd.StorageConfig.Transport.EgressLookup = egressLookup
	serverOptions.Etcd.EnableWatchCache = false
	if serverOptions.InformerName, err = cache.NewInformerName("kube-apiserver"); err != nil {
		return nil, err
	}
	config, err := app.NewConfig(serverOptions)
	if err != nil {
		return nil, err
	}
	// With --egress-selector-config-file, NewConfig has replaced the lookup. The allocators and endpoint leases use this copy.
	config.KubeAPIs.ControlPlane.StorageFactory.(*serverstorage.DefaultStorageFactory).StorageConfig.Transport.EgressLookup = egressLookup
	factory := shim.NewFactory(egressLookup)
	for _, getter := range []*generic.RESTOptionsGetter{
		&config.KubeAPIs.ControlPlane.Generic.RESTOptionsGetter,
		&config.ApiExtensions.GenericConfig.RESTOptionsGetter,
		&config.ApiExtensions.ExtraConfig.CRDRESTOptionsGetter,
		&config.Aggregator.GenericConfig.RESTOptionsGetter,
	} {
		*getter = factory.WrapGetter(*getter)
	}
	return config, nil
}

// startFailover returns the lookup of a monitored dialer that follows --egress-selector-config-file.
func startFailover(ctx context.Context, serverOptions options.CompletedOptions) (egressselector.Lookup, error) {
	var egressConfig server.Config
	if err := serverOptions.EgressSelector.ApplyTo(&egressConfig); err != nil {
		return nil, err
	}
	transport := serverOptions.Etcd.StorageConfig.Transport
	if egressConfig.EgressSelector != nil {
		transport.EgressLookup = egressConfig.EgressSelector.Lookup
	}
	return failover.Start(ctx, transport)
}
