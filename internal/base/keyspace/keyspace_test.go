package keyspace

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var (
	defaultLayout = Layout{Prefix: DefaultPrefix}
	shortKeys     = rapid.StringOfN(rapid.RuneFrom([]rune("ab/")), 0, 3, -1)
)

func drawSpan(t *rapid.T) Span {
	return rapid.Custom(func(t *rapid.T) Span { return Span{shortKeys.Draw(t, "start"), shortKeys.Draw(t, "end")} }).
		Filter(func(span Span) bool { return !span.IsEmpty() }).Draw(t, "span")
}

func TestParseScope(t *testing.T) {
	for key, expected := range map[string]Scope{
		"/registry/pods/default/web":          {"/registry/pods/", "/registry/pods/default/"},
		"/registry/minions/node-1":            {Type: "/registry/minions/"},
		"/registry/services/specs/default/db": {"/registry/services/specs/", "/registry/services/specs/default/"},
		"/registry/example.com/boxes/a/b":     {"/registry/example.com/boxes/", "/registry/example.com/boxes/a/"},
		"/registry/pods":                      {},
		"/registry/example.com/boxes":         {},
		"/registryx/pods/a/b":                 {},
		CompactionKey:                         {},
	} {
		require.Equal(t, expected, defaultLayout.ParseScope(key), key)
	}
	require.Equal(t, "example.com/boxes", defaultLayout.GetTypeName("/registry/example.com/boxes/a"))
}

func TestIsProbeKey(t *testing.T) {
	for key, expected := range map[string]bool{
		"/registry/health": true, "/registry/pods": true, "/registry/example.com/boxes": true, "/registry/services/specs": true,
		"/registry/pods/": false, "/registry/pods/a": false, "/registry/": false, "/registry/example.com/": false, "/pods": false,
	} {
		require.Equal(t, expected, defaultLayout.IsProbeKey(key), key)
	}
}

func FuzzParseScope(f *testing.F) {
	f.Add("/registry/pods/default/web", "x")
	f.Add("/registry/a.b/c//", "/")
	f.Fuzz(func(t *testing.T, key, suffix string) {
		scope := defaultLayout.ParseScope(key)
		require.True(t, strings.HasPrefix(key, scope.Type))
		require.True(t, strings.HasPrefix(key, scope.Namespace))
		if scope.Type != "" {
			require.False(t, defaultLayout.IsProbeKey(key))
			require.Equal(t, scope.Type, defaultLayout.ParseScope(scope.Type+suffix).Type)
		}
		if scope.Namespace != "" {
			require.Equal(t, scope, defaultLayout.ParseScope(scope.Namespace+suffix))
			require.Equal(t, scope, defaultLayout.FindSpanScope(NewPrefixSpan(scope.Namespace)))
		}
	})
}

func TestSpanOperationsAgreeOnEveryKey(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		first, second, key := drawSpan(t), drawSpan(t), shortKeys.Draw(t, "key")
		require.Equal(t, first.ContainsKey(key) && second.ContainsKey(key), first.Intersect(second).ContainsKey(key))
		isInRemainder := false
		for _, part := range first.Subtract(second) {
			require.False(t, part.IsEmpty())
			isInRemainder = isInRemainder || part.ContainsKey(key)
		}
		require.Equal(t, first.ContainsKey(key) && !second.ContainsKey(key), isInRemainder)
		require.Equal(t, strings.HasPrefix(key, first.Start), NewPrefixSpan(first.Start).ContainsKey(key))
	})
}

func TestTableRoutesEachKeyToItsLastAssignment(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table, key, expected := Table{{Shard: 1}}, shortKeys.Draw(t, "key"), ShardID(1)
		for range rapid.IntRange(0, 6).Draw(t, "count") {
			span, shard := drawSpan(t), ShardID(rapid.IntRange(1, 3).Draw(t, "shard"))
			if table = table.Assign(span, shard); span.ContainsKey(key) {
				expected = shard
			}
		}
		require.Equal(t, expected, table.FindRoute(key).Shard)
		span := drawSpan(t)
		position := span.Start
		for _, part := range table.Partition(span) {
			require.Equal(t, position, part.Start)
			require.True(t, !part.ContainsKey(key) || part.Shard == expected)
			position = part.End
		}
		require.Equal(t, span.End, position)
	})
}
