package backup

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/tools/paging"
)

var isWritingTestdata = flag.Bool("write-testdata", false, "write the testdata file of the current format version")

var (
	testManifest = Manifest{ClusterID: 7, KeyPrefix: "/registry", Revision: 900, Ceiling: 1 << 28, StartTime: time.Unix(1_800_000_000, 0).UTC()}
	testObjects  = []domain.KeyValue{
		{Key: "/registry/events/default/a", Value: []byte("event"), CreateRevision: 8, ModRevision: 8, Version: 1, Lease: 99, Deadline: time.Hour},
		{Key: "/registry/pods/default/a", Value: bytes.Repeat([]byte("pod"), 1000), CreateRevision: 16, ModRevision: 900, Version: 12},
		{Key: "\xff\x00", CreateRevision: 24, ModRevision: 32, Version: 2},
	}
)

func encodeValues(objects ...domain.KeyValue) []domain.KeyValue {
	objects = slices.Clone(objects)
	paging.EncodeValues(objects)
	return objects
}

func writeObjects(output io.Writer, stored []domain.KeyValue) error {
	return WritePages(output, testManifest, func(yield func([]domain.KeyValue, error) bool) { yield(stored, nil) })
}

func encodeFile(t testing.TB, objects []domain.KeyValue) []byte {
	var output bytes.Buffer
	require.NoError(t, writeObjects(&output, encodeValues(objects...)))
	return output.Bytes()
}

// encodeUncheckedFile returns a file with the correct checksums around frame.
func encodeUncheckedFile(t *testing.T, frame []byte, objectCount int) []byte {
	var output bytes.Buffer
	writer, err := NewWriter(&output, testManifest)
	require.NoError(t, err)
	writer.buffer, writer.checker.objectCount = append(make([]byte, lengthBytes), frame...), int64(objectCount)
	require.NoError(t, writer.writeBuffer())
	require.NoError(t, writer.Finish())
	return output.Bytes()
}

func decodeFile(data []byte) (Manifest, []domain.KeyValue, error) {
	return readFile(data, paging.DecodedValues)
}

func readFile(data []byte, form paging.ValueForm) (manifest Manifest, objects []domain.KeyValue, err error) {
	reader, err := NewReader(bytes.NewReader(data), form)
	for err == nil {
		var page []domain.KeyValue
		page, err = reader.ReadObjects()
		manifest, objects = reader.Manifest, append(objects, page...)
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return manifest, objects, err
}

func TestObjectsOfSeveralBlocksAreReadBack(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	var expected []domain.KeyValue
	for index := range 10 {
		value := make([]byte, targetBlockBytes/3)
		_, _ = random.Read(value)
		expected = append(expected, domain.KeyValue{Key: fmt.Sprint(index), Value: value, CreateRevision: 1, ModRevision: 2, Version: 1})
	}
	for _, objects := range [][]domain.KeyValue{nil, expected} {
		_, actual, err := decodeFile(encodeFile(t, objects))
		require.NoError(t, err)
		require.Equal(t, objects, actual)
	}
}

// Every released format version keeps its file in testdata.
func TestFilesOfAllVersionsAreReadable(t *testing.T) {
	const pathFormat = "testdata/version-%d.backup"
	if *isWritingTestdata {
		require.NoError(t, os.WriteFile(fmt.Sprintf(pathFormat, formatVersion), encodeFile(t, testObjects), 0o600))
	}
	for version := 1; version <= formatVersion; version++ {
		data, err := os.ReadFile(fmt.Sprintf(pathFormat, version))
		require.NoError(t, err)
		manifest, objects, err := decodeFile(data)
		require.NoError(t, err)
		require.Equal(t, testManifest, manifest)
		require.Equal(t, testObjects, objects)
		_, objects, err = readFile(data, paging.StoredValues)
		require.NoError(t, err)
		require.Equal(t, encodeValues(testObjects...), objects)
	}
}

func TestEveryTruncationAndBitFlipIsRefused(t *testing.T) {
	data := encodeFile(t, testObjects)
	for offset := range data {
		_, _, err := decodeFile(data[:offset])
		require.ErrorIs(t, err, ErrDamaged, "length %d", offset)
		for bit := range 8 {
			changed := slices.Clone(data)
			changed[offset] ^= 1 << bit
			_, _, err := decodeFile(changed)
			require.Error(t, err, "offset %d, bit %d", offset, bit)
		}
	}
	_, _, err := decodeFile(append(data, 0))
	require.ErrorContains(t, err, "data follows the trailer")
}

func TestLaterFormatVersionIsRefused(t *testing.T) {
	data := encodeFile(t, nil)
	data[len(signature)+3]++
	_, _, err := decodeFile(data)
	require.ErrorContains(t, err, "use the kshard that wrote it")
}

func TestInvalidObjectsAreNeitherWrittenNorRead(t *testing.T) {
	altered := encodeValues(testObjects[0])
	altered[0].Key += "2"
	for expected, stored := range map[string][]domain.KeyValue{
		"out of order":      encodeValues(testObjects[1], testObjects[0]),
		"invalid revisions": encodeValues(domain.KeyValue{Key: "a", CreateRevision: 1, ModRevision: testManifest.Revision + 1, Version: 1}),
		"no version":        {{Key: "a", CreateRevision: 1, ModRevision: 1}},
		"its checksum":      altered,
	} {
		require.ErrorContains(t, writeObjects(io.Discard, stored), expected)
		for _, form := range []paging.ValueForm{paging.StoredValues, paging.DecodedValues} {
			_, _, err := readFile(encodeUncheckedFile(t, codec.Append(nil, &block{kind: kindObjects, objects: stored}), len(stored)), form)
			require.ErrorIs(t, err, ErrDamaged)
			require.ErrorContains(t, err, expected)
		}
	}
}

func TestValuesOfEarlierFormatsGetAChecksum(t *testing.T) {
	stored := slices.Clone(testObjects)
	stored[0].Value, stored[1].Value = payload.Encode(stored[0].Value), payload.Encode(stored[1].Value)
	var output bytes.Buffer
	require.NoError(t, writeObjects(&output, stored))
	require.Equal(t, encodeFile(t, testObjects), output.Bytes())
	stored[1].Value = stored[1].Value[:len(stored[1].Value)-1]
	require.ErrorContains(t, writeObjects(io.Discard, stored), "decompress")
}

// checkAcceptedFile requires that data is refused, or decodes to objects that survive a round trip.
func checkAcceptedFile(t *testing.T, data []byte) {
	if manifest, objects, err := decodeFile(data); err == nil && manifest.Revision <= testManifest.Revision {
		_, again, err := decodeFile(encodeFile(t, objects))
		require.NoError(t, err)
		require.Equal(t, objects, again)
	}
}

func FuzzFile(f *testing.F) {
	f.Add(encodeFile(f, testObjects))
	f.Fuzz(checkAcceptedFile)
}

// FuzzBlock passes the checksum, which stops almost every input of FuzzFile.
func FuzzBlock(f *testing.F) {
	f.Add(codec.Append(nil, &block{kind: kindObjects, objects: encodeValues(testObjects...)}), uint8(len(testObjects)))
	f.Add(codec.Append(nil, &block{kind: kindManifest, manifest: testManifest}), uint8(0))
	f.Fuzz(func(t *testing.T, plain []byte, objectCount uint8) {
		checkAcceptedFile(t, encodeUncheckedFile(t, plain, int(objectCount)))
	})
}
