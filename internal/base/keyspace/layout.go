package keyspace

import "strings"

// DefaultPrefix is the default of kube-apiserver's --etcd-prefix flag.
const DefaultPrefix = "/registry"

// CompactionKey is the key on which API servers elect the one that compacts.
const CompactionKey = "compact_rev_key"

// ParsePrefix returns the Layout.Prefix of an API server whose --etcd-prefix is flagValue. It is empty for "/".
func ParsePrefix(flagValue string) string {
	return strings.TrimRight("/"+strings.TrimPrefix(flagValue, "/"), "/")
}

// Layout parses the keys that kube-apiserver writes under Prefix, which has no trailing slash.
type Layout struct {
	Prefix string
}

// Scope holds the prefixes of a key that name its resource type and namespace. Both end in a slash.
type Scope struct {
	// Type is, for example, "/registry/pods/". It is empty for a key that belongs to no type.
	// All keys that start with a given non-empty Type have that Type.
	Type string
	// Namespace is, for example, "/registry/pods/default/". It is empty for a cluster-scoped key.
	Namespace string
}

// splitType returns the length of the type name in key, without its trailing slash, or -1.
func (l Layout) splitType(key string) int {
	start := len(l.Prefix) + 1
	if len(key) <= start || key[start-1] != '/' || !strings.HasPrefix(key, l.Prefix) {
		return -1
	}
	first, rest, hasRest := strings.Cut(key[start:], "/")
	if first != "services" && !strings.Contains(first, ".") {
		return start + len(first)
	}
	if !hasRest {
		return -1
	}
	second, _, _ := strings.Cut(rest, "/")
	return start + len(first) + 1 + len(second)
}

// ParseScope returns the type and namespace prefixes of key. It does not allocate.
func (l Layout) ParseScope(key string) Scope {
	length := l.splitType(key)
	if length < 0 || length == len(key) {
		return Scope{}
	}
	scope := Scope{Type: key[:length+1]}
	if slash := strings.IndexByte(key[length+1:], '/'); slash >= 0 {
		scope.Namespace = key[:length+slash+2]
	}
	return scope
}

// FindSpanScope returns the narrowest scope that contains all of span.
func (l Layout) FindSpanScope(span Span) Scope {
	scope := l.ParseScope(span.Start)
	if scope.Type == "" || !NewPrefixSpan(scope.Type).ContainsSpan(span) {
		return Scope{}
	}
	if scope.Namespace != "" && !NewPrefixSpan(scope.Namespace).ContainsSpan(span) {
		scope.Namespace = ""
	}
	return scope
}

// GetTypeName returns the type of key without Prefix and slashes around it, such as "pods" or
// "example.com/sandboxes". It is empty for a key that belongs to no type.
func (l Layout) GetTypeName(key string) string {
	prefix := l.ParseScope(key).Type
	if prefix == "" {
		return ""
	}
	return prefix[len(l.Prefix)+1 : len(prefix)-1]
}

// IsProbeKey reports whether key names a type and nothing more, as the health check and the
// current-revision probe do. Such a key never holds a value.
func (l Layout) IsProbeKey(key string) bool {
	return l.splitType(key) == len(key) && !strings.HasSuffix(key, "/")
}
