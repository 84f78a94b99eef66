package main

import (
	"context"
	"net/http"

	apiextensionsserver "k8s.io/apiextensions-apiserver/pkg/apiserver"
	"k8s.io/apimachinery/pkg/runtime"
	genericregistry "k8s.io/apiserver/pkg/registry/generic"
	"k8s.io/apiserver/pkg/server"
	"k8s.io/apiserver/pkg/server/egressselector"
	"k8s.io/apiserver/pkg/util/webhook"
	"k8s.io/client-go/tools/cache"
	aggregatorscheme "k8s.io/kube-aggregator/pkg/apiserver/scheme"
	"k8s.io/kubernetes/cmd/kube-apiserver/app"
	"k8s.io/kubernetes/cmd/kube-apiserver/app/options"
	"k8s.io/kubernetes/pkg/api/legacyscheme"
	"k8s.io/kubernetes/pkg/controlplane"
	controlplaneserver "k8s.io/kubernetes/pkg/controlplane/apiserver"
	"k8s.io/kubernetes/pkg/generated/openapi"

	"github.com/rovana-cloud/kshard/apiserver/internal/clientstream"
	"github.com/rovana-cloud/kshard/apiserver/internal/failover"
	"github.com/rovana-cloud/kshard/apiserver/internal/listers"
	"github.com/rovana-cloud/kshard/apiserver/internal/nodegraph"
	"github.com/rovana-cloud/kshard/apiserver/shim"
)

// newConfig returns upstream's configuration with all changes of this program. It calls the constructors that
// app.NewConfig calls, because the admission plugins must already get the wrapped authorizer.
func newConfig(ctx context.Context, serverOptions options.CompletedOptions, egressLookup egressselector.Lookup, stores *shim.Factory, storeListers *listers.Listers) (_ *app.Config, err error) {
	serverOptions.Etcd.StorageConfig.Transport.EgressLookup = egressLookup
	serverOptions.Etcd.EnableWatchCache = false
	serverOptions.Authentication.ServiceAccounts.OptionalTokenGetter = storeListers.RegisterInformers
	if serverOptions.InformerName, err = cache.NewInformerName("kube-apiserver"); err != nil {
		return nil, err
	}
	common := serverOptions.CompletedOptions
	generic, informers, storageFactory, err := controlplaneserver.BuildGenericConfig(common,
		[]*runtime.Scheme{legacyscheme.Scheme, apiextensionsserver.Scheme, aggregatorscheme.Scheme},
		controlplane.DefaultAPIResourceConfigSource(), openapi.GetOpenAPIDefinitions, serverOptions.InformerName)
	if err != nil {
		return nil, err
	}
	// With --egress-selector-config-file, upstream has replaced the lookup. The allocators and the leases use this copy.
	storageFactory.StorageConfig.Transport.EgressLookup = egressLookup
	listener := &clientstream.Listener{Listener: generic.SecureServing.Listener}
	generic.SecureServing.Listener = listener
	if !serverOptions.EnableAggregatorRouting {
		storeListers.RegisterEndpointSliceInformer(informers)
	}
	informers = storeListers.WrapFactory(informers)
	if storeListers.PodHandler != nil {
		if err := storeListers.IndexVolumes(informers); err != nil {
			return nil, err
		}
		generic.Authorization.Authorizer = nodegraph.NewAuthorizer(ctx, generic.Authorization.Authorizer, storeListers.PodHandler, storeListers)
	}

	builtIn, serviceResolver, initializers, err := app.CreateKubeAPIServerConfig(serverOptions, generic, informers, storageFactory)
	if err != nil {
		return nil, err
	}
	if !serverOptions.EnableAggregatorRouting {
		builtIn.ControlPlane.EndpointSliceGetter = storeListers
	}
	generic.AdmissionControl = listers.WrapAdmission(generic.AdmissionControl)
	generic.Authentication.Authenticator = storeListers.WrapAuthenticator(generic.Authentication.Authenticator)
	config, proxyTransport := &app.Config{Options: serverOptions, KubeAPIs: builtIn}, builtIn.ControlPlane.ProxyTransport
	webhookAuthentication := webhook.NewDefaultAuthenticationInfoResolverWrapper(proxyTransport, generic.EgressSelector, generic.LoopbackClientConfig, generic.TracerProvider)
	config.ApiExtensions, err = controlplaneserver.CreateAPIExtensionsConfig(*generic, informers, initializers, common, serverOptions.MasterCount, serviceResolver, webhookAuthentication)
	if err != nil {
		return nil, err
	}
	config.Aggregator, err = controlplaneserver.CreateAggregatorConfig(*generic, common, informers, serviceResolver, proxyTransport, builtIn.ControlPlane.PeerProxy, initializers)
	if err != nil {
		return nil, err
	}
	for _, getter := range []*genericregistry.RESTOptionsGetter{
		&generic.RESTOptionsGetter,
		&config.ApiExtensions.GenericConfig.RESTOptionsGetter,
		&config.ApiExtensions.ExtraConfig.CRDRESTOptionsGetter,
		&config.Aggregator.GenericConfig.RESTOptionsGetter,
	} {
		*getter = stores.WrapGetter(*getter)
	}
	// Only the aggregator's filters run. It passes requests to the handlers inside those of the other servers.
	buildFilters := config.Aggregator.GenericConfig.BuildHandlerChainFunc
	config.Aggregator.GenericConfig.BuildHandlerChainFunc = func(handler http.Handler, serverConfig *server.Config) http.Handler {
		return listers.WrapFilters(buildFilters(listener.WrapHandler(handler), serverConfig))
	}
	return config, nil
}

// startFailover returns the lookups of a monitored dialer that follows --egress-selector-config-file.
func startFailover(ctx context.Context, serverOptions options.CompletedOptions) (failover.Lookups, error) {
	var egressConfig server.Config
	if err := serverOptions.EgressSelector.ApplyTo(&egressConfig); err != nil {
		return failover.Lookups{}, err
	}
	transport := serverOptions.Etcd.StorageConfig.Transport
	if egressConfig.EgressSelector != nil {
		transport.EgressLookup = egressConfig.EgressSelector.Lookup
	}
	return failover.Start(ctx, transport)
}
