package objectindex

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
)

// An object whose apiVersion exceeds one of these limits gets unknownTerm.
const maxAPIVersionCount, maxAPIVersionBytes = 32, 320

// term is what an index records of a version: the position of its apiVersion in Index.apiVersions, the
// kubeobject.Presence of the attribute, and the hash of the attribute's value. A collision only adds candidates.
type term [termSize]byte

// unknownTerm marks a version that is a candidate of every list.
var unknownTerm term

func newTerm(apiVersionIndex int, presence kubeobject.Presence, hash uint64) (result term) {
	if apiVersionIndex < 0 || presence == kubeobject.Unknown {
		return unknownTerm
	}
	result[0], result[1] = byte(apiVersionIndex), byte(presence)
	if presence == kubeobject.Present {
		binary.BigEndian.PutUint64(result[2:], hash)
	}
	return result
}

// Digest is the content of a term, independent of the state of an index.
type Digest struct {
	APIVersion string
	Presence   kubeobject.Presence
	Hash       uint64
}

// Code implements codec.Coder.
func (m *Digest) Code(c *codec.Codec) {
	c.CodeString(&m.APIVersion)
	codec.CodeInt(c, &m.Presence)
	codec.CodeInt(c, &m.Hash)
}

// ComputeDigest reads the indexed attribute of view.
func (x *Index) ComputeDigest(view *kubeobject.View) Digest {
	value, presence := view.GetAttribute(x.Definition.GetAttribute())
	if presence == kubeobject.Unknown || len(view.APIVersion) > maxAPIVersionBytes {
		return Digest{}
	}
	digest := Digest{Presence: presence, Hash: xxhash.Sum64(value)}
	for _, known := range x.apiVersions {
		if known == string(view.APIVersion) {
			digest.APIVersion = known // This spares an allocation.
			return digest
		}
	}
	digest.APIVersion = string(view.APIVersion)
	return digest
}

func (x *Index) findTerm(digest Digest) term {
	return newTerm(slices.Index(x.apiVersions, digest.APIVersion), digest.Presence, digest.Hash)
}
