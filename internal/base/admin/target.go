package admin

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// Target names a set of keys.
type Target struct {
	// Name is a key prefix that starts with a slash, or a resource such as "events" or
	// "sandboxes.example.com".
	Name string `json:"name"`
	// Namespace optionally narrows Name.
	Namespace string `json:"namespace,omitempty"`
}

// MaxPrefixLength bounds the keys that an operator can add to the routing table.
const MaxPrefixLength = 1024

var resourcePattern = regexp.MustCompile(`^[a-z0-9]([-a-z0-9]*[a-z0-9])?(\.[a-z0-9]([-a-z0-9]*[a-z0-9])?)*$`)

// typeNames maps the built-in resources whose key segment differs from their plural name.
var typeNames = map[string]string{
	"nodes":                     "minions",
	"replicationcontrollers":    "controllers",
	"ingresses":                 "ingress",
	"services":                  "services/specs",
	"endpoints":                 "services/endpoints",
	"customresourcedefinitions": "apiextensions.k8s.io/customresourcedefinitions",
	"apiservices":               "apiregistration.k8s.io/apiservices",
}

// builtInGroups are the API groups whose keys have no group segment. Other groups under k8s.io,
// such as gateway.networking.k8s.io, consist of custom resources.
var builtInGroups = []string{
	"admissionregistration.k8s.io", "apps", "autoscaling", "batch", "certificates.k8s.io",
	"coordination.k8s.io", "discovery.k8s.io", "events.k8s.io", "flowcontrol.apiserver.k8s.io",
	"internal.apiserver.k8s.io", "networking.k8s.io", "node.k8s.io", "policy",
	"rbac.authorization.k8s.io", "resource.k8s.io", "scheduling.k8s.io", "storage.k8s.io",
	"storagemigration.k8s.io",
}

// IsResource reports whether Name is a resource rather than a key prefix.
func (t Target) IsResource() bool { return !strings.HasPrefix(t.Name, "/") }

// ResolvePrefix returns the key prefix of the target, which ends in a slash.
func (t Target) ResolvePrefix(layout keyspace.Layout) (string, error) {
	prefix := t.Name
	if t.IsResource() {
		typeName, err := resolveTypeName(strings.ToLower(t.Name))
		if err != nil {
			return "", err
		}
		prefix = layout.Prefix + "/" + typeName
	}
	if !utf8.ValidString(prefix) || len(prefix) > MaxPrefixLength {
		return "", fmt.Errorf("prefix %q must be valid UTF-8 of at most %d bytes", prefix, MaxPrefixLength)
	}
	prefix = strings.TrimSuffix(prefix, "/") + "/"
	if t.Namespace == "" {
		return prefix, nil
	}
	return AppendNamespace(prefix, t.Namespace)
}

// AppendNamespace returns the prefix of namespace's keys under prefix.
func AppendNamespace(prefix, namespace string) (string, error) {
	if namespace == "" || strings.Contains(namespace, "/") || !utf8.ValidString(namespace) || len(namespace) > MaxPrefixLength {
		return "", fmt.Errorf("namespace %q must be non-empty UTF-8 of at most %d bytes, without a slash", namespace, MaxPrefixLength)
	}
	return prefix + namespace + "/", nil
}

func resolveTypeName(resource string) (string, error) {
	if !resourcePattern.MatchString(resource) {
		return "", fmt.Errorf("%q is neither a key prefix, which starts with a slash, nor a resource such as events or sandboxes.example.com", resource)
	}
	plural, group, hasGroup := strings.Cut(resource, ".")
	switch {
	case hasGroup && !slices.Contains(builtInGroups, group) && !strings.Contains(group, "."):
		return "", fmt.Errorf("resource %q has the unknown API group %q: the group of a custom resource contains a dot", resource, group)
	case hasGroup && !slices.Contains(builtInGroups, group):
		return group + "/" + plural, nil
	case typeNames[plural] != "":
		return typeNames[plural], nil
	}
	return plural, nil
}

// GetResourceName returns the name by which people know the type with the key segment typeName.
func GetResourceName(typeName string) string {
	for resource, name := range typeNames {
		if name == typeName {
			return resource
		}
	}
	if group, plural, hasGroup := strings.Cut(typeName, "/"); hasGroup && strings.Contains(group, ".") {
		return plural + "." + group
	}
	return typeName
}
