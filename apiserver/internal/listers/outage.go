package listers

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apiserver/pkg/admission"
	"k8s.io/apiserver/pkg/authentication/authenticator"
	authenticationserviceaccount "k8s.io/apiserver/pkg/authentication/serviceaccount"
	"k8s.io/apiserver/pkg/endpoints/handlers/responsewriters"
	"k8s.io/apiserver/pkg/endpoints/responsewriter"
	corelisters "k8s.io/client-go/listers/core/v1"
	"k8s.io/kubernetes/pkg/api/legacyscheme"
	"k8s.io/kubernetes/pkg/serviceaccount"
)

// Upstream's listers cannot fail, so its authenticators and admission plugins report any error as 401 or 403. This file
// turns those that a failed read has caused into 503.

// errReadFailed is recognized by its text, because upstream's callers do not wrap errors.
var errReadFailed = errors.New("the store did not return")

// tokenFailureLifetime covers the time from a failed read until its authenticator has returned.
const tokenFailureLifetime = 2 * time.Second

// WrapAdmission returns plugins that report a failed read as 503.
func WrapAdmission(plugins admission.Interface) admission.Interface { return outageAdmission{plugins} }

type outageAdmission struct{ admission.Interface }

func (a outageAdmission) Admit(ctx context.Context, request admission.Attributes, objects admission.ObjectInterfaces) (err error) {
	defer convertAdmissionError(&err)
	return a.Interface.(admission.MutationInterface).Admit(ctx, request, objects)
}

func (a outageAdmission) Validate(ctx context.Context, request admission.Attributes, objects admission.ObjectInterfaces) (err error) {
	defer convertAdmissionError(&err)
	return a.Interface.(admission.ValidationInterface).Validate(ctx, request, objects)
}

// admissionAbort is the value of a panic that ends an admission. A policy with failurePolicy Ignore would discard an error.
type admissionAbort struct{ err error }

func convertAdmissionError(err *error) {
	switch recovered := recover().(type) {
	case nil:
	case admissionAbort:
		*err = recovered.err
	default:
		panic(recovered)
	}
	if *err != nil && strings.Contains((*err).Error(), errReadFailed.Error()) {
		*err = apierrors.NewServiceUnavailable((*err).Error())
	}
}

// tokenGetter reads each object once. Upstream's getter would repeat a failed read through the loopback client.
type tokenGetter struct {
	serviceaccount.ServiceAccountTokenGetter
	listers          *Listers
	serviceAccounts  corelisters.ServiceAccountLister
	pods             corelisters.PodLister
	secrets          corelisters.SecretLister
	nodes            corelisters.NodeLister
	areNodesReplaced bool
}

func readTokenObject[Object any](l *Listers, getObject func(string) (*Object, error), namespace, name string) (*Object, error) {
	object, err := getObject(name)
	if errors.Is(err, errReadFailed) {
		l.tokenFailures.Set(namespace, nil, tokenFailureLifetime)
	}
	return object, err
}

func (g tokenGetter) GetServiceAccount(_ context.Context, namespace, name string) (*corev1.ServiceAccount, error) {
	return readTokenObject(g.listers, g.serviceAccounts.ServiceAccounts(namespace).Get, namespace, name)
}

func (g tokenGetter) GetPod(_ context.Context, namespace, name string) (*corev1.Pod, error) {
	return readTokenObject(g.listers, g.pods.Pods(namespace).Get, namespace, name)
}

func (g tokenGetter) GetSecret(_ context.Context, namespace, name string) (*corev1.Secret, error) {
	return readTokenObject(g.listers, g.secrets.Secrets(namespace).Get, namespace, name)
}

func (g tokenGetter) GetNode(ctx context.Context, name string) (*corev1.Node, error) {
	if !g.areNodesReplaced {
		return g.ServiceAccountTokenGetter.GetNode(ctx, name)
	}
	return readTokenObject(g.listers, g.nodes.Get, "", name)
}

type tokenResponseKey struct{}

// tokenResponse replaces the response of a failed authentication if isUnavailable is set.
type tokenResponse struct {
	http.ResponseWriter
	request       *http.Request
	isUnavailable atomic.Bool
}

func (r *tokenResponse) Unwrap() http.ResponseWriter { return r.ResponseWriter }

func (r *tokenResponse) WriteHeader(statusCode int) {
	if !r.isUnavailable.Load() {
		r.ResponseWriter.WriteHeader(statusCode)
		return
	}
	err := apierrors.NewServiceUnavailable(fmt.Sprintf("%s the objects to which the token is bound", errReadFailed))
	responsewriters.ErrorNegotiated(err, legacyscheme.Codecs, schema.GroupVersion{Version: "v1"}, r.ResponseWriter, r.request)
}

func (r *tokenResponse) Write(content []byte) (int, error) {
	if r.isUnavailable.Load() {
		return len(content), nil
	}
	return r.ResponseWriter.Write(content)
}

// WrapFilters returns filters that answer 503 where the authenticator of WrapAuthenticator asks for it.
func WrapFilters(filters http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") != "" {
			response := &tokenResponse{ResponseWriter: writer, request: request}
			writer, request = responsewriter.WrapForHTTP1Or2(response), request.WithContext(context.WithValue(request.Context(), tokenResponseKey{}, response))
		}
		filters.ServeHTTP(writer, request)
	})
}

// WrapAuthenticator asks for 503 if a token is rejected just after a read has failed for a token of its namespace, or for
// a node. Upstream's cache of tokens passes neither the request's context to that read nor its error back.
func (l *Listers) WrapAuthenticator(upstream authenticator.Request) authenticator.Request {
	return authenticator.RequestFunc(func(request *http.Request) (*authenticator.Response, bool, error) {
		result, isAuthenticated, err := upstream.AuthenticateRequest(request)
		if response, hasToken := request.Context().Value(tokenResponseKey{}).(*tokenResponse); hasToken && err != nil {
			namespace, isServiceAccount := parseTokenNamespace(request.Header.Get("Authorization"))
			_, hasNamespaceFailed := l.tokenFailures.Get(namespace)
			_, hasNodeFailed := l.tokenFailures.Get("")
			response.isUnavailable.Store(isServiceAccount && (hasNamespaceFailed || hasNodeFailed))
		}
		return result, isAuthenticated, err
	})
}

// parseTokenNamespace does not verify the token.
func parseTokenNamespace(authorization string) (namespace string, isServiceAccount bool) {
	parts := strings.SplitN(authorization, ".", 3)
	if len(parts) != 3 {
		return "", false
	}
	var claims struct{ Sub string }
	payload, err := base64.RawURLEncoding.DecodeString(parts[1])
	if err != nil || json.Unmarshal(payload, &claims) != nil {
		return "", false
	}
	namespace, _, err = authenticationserviceaccount.SplitUsername(claims.Sub)
	return namespace, err == nil
}
