// Package wiretest pins encodings to golden files, so that no format changes by accident.
//
// The file testdata/formats/NAME.vVERSION.txt holds encodings of one type and the fields that they decode
// to. A type has a file for the version that added it, and for each version that changed it. To write the
// files of the unreleased version:
//
//	go test ./internal/PACKAGE -run TestFormats -update-golden
//
// That never changes a file of a released version. After renaming a field or a type, edit the name there.
package wiretest

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/wire"
)

var shouldUpdate = flag.Bool("update-golden", false, "write the golden files of the unreleased format version")

const (
	goldenDirectory = "testdata/formats"
	encodingLabel   = "encoding: "
)

// Samples maps the name of each format to a constructor. That sets only what the decoder needs or checks,
// such as a format number or a field of an interface type. All other fields get generated values.
type Samples map[string]func() codec.Coder

// NewZero is the constructor of a type that needs no field to be set.
func NewZero[T any, P interface {
	*T
	codec.Coder
}]() codec.Coder {
	return P(new(T))
}

// CheckFormats checks samples and the registered messages of the calling test's package against their
// golden files. Together they must contain every type of the package that has a Code method.
//
// An encoding must preserve each field, except those listed as TYPE.FIELD in transientFields.
func CheckFormats(t *testing.T, samples Samples, transientFields ...string) {
	packageName, coderNames := listCoders(t, ".")
	transientFields = append([]string{"KeyValue.HasKeyChecksum"}, transientFields...) // The formats of most packages contain this type.
	all := Samples{}
	maps.Copy(all, samples)
	for _, message := range wire.ListMessages() {
		if messageType := reflect.TypeOf(message).Elem(); messageType.String() == packageName+"."+messageType.Name() && message.GetKind() < wire.FirstTestKind {
			all[messageType.Name()] = func() codec.Coder { return reflect.New(messageType).Interface().(codec.Coder) }
		}
	}
	visitedTypes := map[string]bool{}
	for _, name := range slices.Sorted(maps.Keys(all)) {
		t.Run(name, func(t *testing.T) {
			checkFormat(t, name, &generator{newValue: all[name], transientFields: transientFields, visitedTypes: visitedTypes})
		})
	}
	for _, name := range coderNames {
		assert.True(t, visitedTypes[packageName+"."+name], "type %s has a Code method but no golden bytes; add it to the samples", name)
	}
	entries, err := os.ReadDir(goldenDirectory)
	require.NoError(t, err)
	for _, entry := range entries {
		name, _, _ := strings.Cut(entry.Name(), ".")
		assert.NotNil(t, all[name], "golden file %s has no sample; the formats of a supported version must stay readable", entry.Name())
	}
}

func checkFormat(t *testing.T, name string, g *generator) {
	// pinnedPaths are the fields in the file of the highest version so far.
	var pinnedPaths []string
	hasFile := false
	for version := codec.MinVersion; version <= codec.MaxVersion; version++ {
		path := filepath.Join(goldenDirectory, fmt.Sprintf("%s.v%d.txt", name, version))
		if _, err := codec.AppendInVersion(nil, version, g.newValue()); err != nil {
			require.NoFileExists(t, path, "the type requires a later version")
			continue
		}
		generated := g.describeEncodings(t, version, g.generateEncodings(t, version))
		if *shouldUpdate && version > codec.ReleasedVersion {
			require.NoError(t, os.RemoveAll(path))
			if !hasFile || !slices.Equal(pinnedPaths, listFieldPaths(generated)) {
				writeGoldenFile(t, path, generated)
			}
		}
		if golden, exists := readGoldenFile(t, path); exists {
			require.Equal(t, golden, g.describeEncodings(t, version, parseEncodings(t, golden)), "the encodings in %s decode to other fields", path)
			pinnedPaths, hasFile = listFieldPaths(golden), true
		}
		require.True(t, hasFile, "the type has no golden bytes: %s", describeRemedy(version))
		require.Equal(t, pinnedPaths, listFieldPaths(generated), "the fields differ from the golden bytes: %s", describeRemedy(version))
	}
}

// CheckText compares actual, a dump of stored bytes in version, with the file testdata/NAME.vVERSION.txt.
func CheckText(t *testing.T, name string, version codec.Version, actual string) {
	path := fmt.Sprintf("testdata/%s.v%d.txt", name, version)
	if *shouldUpdate && version > codec.ReleasedVersion {
		writeGoldenFile(t, path, actual)
	}
	golden, _ := readGoldenFile(t, path)
	require.Equal(t, golden, actual, "the bytes differ from %s: %s", path, describeRemedy(version))
}

func describeRemedy(version codec.Version) string {
	if version > codec.ReleasedVersion {
		return "run this test with -update-golden"
	}
	return fmt.Sprintf("version %d is released; guard the change with Codec.RequireVersion, Codec.HasVersion or the tag \"since\"", version)
}

func readGoldenFile(t *testing.T, path string) (text string, exists bool) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return "", false
	}
	require.NoError(t, err)
	return string(data), true
}

func writeGoldenFile(t *testing.T, path, text string) {
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o750))
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
}

// describeEncodings returns the text of a golden file, and checks that each value encodes as it was read.
func (g *generator) describeEncodings(t *testing.T, version codec.Version, encodings [][]byte) string {
	var text strings.Builder
	for _, encoding := range encodings {
		value := g.newValue()
		require.NoError(t, codec.Decode(encoding, value), describeRemedy(version))
		encoded, err := codec.AppendInVersion(nil, version, value)
		require.NoError(t, err)
		require.Equal(t, string(encoding), string(encoded), describeRemedy(version))
		fmt.Fprintf(&text, "%s%+q\n", encodingLabel, encoding)
		for _, field := range describeFields(value) {
			fmt.Fprintf(&text, "\t%s\n", field)
		}
	}
	return text.String()
}

func parseEncodings(t *testing.T, golden string) (encodings [][]byte) {
	for line := range strings.SplitSeq(golden, "\n") {
		if quoted, isEncoding := strings.CutPrefix(line, encodingLabel); isEncoding {
			encoding, err := strconv.Unquote(quoted)
			require.NoError(t, err)
			encodings = append(encodings, []byte(encoding))
		}
	}
	return encodings
}

func listFieldPaths(golden string) (paths []string) {
	for line := range strings.SplitSeq(golden, "\n") {
		if strings.HasPrefix(line, "\t") {
			paths = append(paths, strings.Fields(line)[0])
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}
