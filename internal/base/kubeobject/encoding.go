package kubeobject

import (
	"bytes"
	"fmt"
)

// Encoding describes what an API server must support to read a value, in a phrase for messages. Encrypted values
// have the same Encoding exactly if they name the same provider and key.
type Encoding string

// The encodings without parameters.
const (
	// EncodingPlain is protobuf or JSON.
	EncodingPlain      Encoding = "unencrypted"
	EncodingCBOR       Encoding = "in CBOR"
	EncodingCompressed Encoding = "compressed"
	EncodingUnknown    Encoding = "in an unknown encoding"
)

const encryptionPrefix, compressionPrefix, cborPrefix = "k8s:enc:", "\x00k8s", "\xd9\xd9\xf7"

// DetectEncoding reads only the header of value, so a value in EncodingPlain may still be opaque.
func DetectEncoding(value []byte) Encoding {
	switch {
	case hasPrefix(value, protobufPrefix), hasPrefix(value, "{"):
		return EncodingPlain
	case hasPrefix(value, cborPrefix):
		return EncodingCBOR
	case hasPrefix(value, compressionPrefix):
		return EncodingCompressed
	case hasPrefix(value, encryptionPrefix):
		return detectEncryption(value[len(encryptionPrefix):])
	}
	return EncodingUnknown
}

// detectEncryption parses encrypted as "PROVIDER:VERSION:NAME:DATA". For KMS v2, NAME is the plugin's, and DATA has the ID of its key.
func detectEncryption(encrypted []byte) Encoding {
	const partCount, keyIDField = 4, 2
	parts := bytes.SplitN(encrypted, []byte(":"), partCount)
	if len(parts) < partCount {
		return EncodingUnknown
	}
	data := message(parts[partCount-1])
	description := fmt.Sprintf("encrypted with %q", encrypted[:len(encrypted)-len(data)-1])
	if hasPrefix(encrypted, "kms:v2:") {
		description += fmt.Sprintf(" and key ID %q", []byte(data.getBytes(keyIDField)))
	}
	return Encoding(description)
}

// MayBeEncrypted is true for EncodingUnknown too.
func (e Encoding) MayBeEncrypted() bool {
	return e != EncodingPlain && e != EncodingCBOR && e != EncodingCompressed
}

// HasKubernetesHeader reports whether value starts as only an API server's values do. A future encoding may not.
func HasKubernetesHeader(value []byte) bool {
	for _, prefix := range [...]string{protobufPrefix, encryptionPrefix, compressionPrefix, cborPrefix, `{"apiVersion":`, `{"kind":`} {
		if hasPrefix(value, prefix) {
			return true
		}
	}
	return false
}

func hasPrefix(value []byte, prefix string) bool { return bytes.HasPrefix(value, []byte(prefix)) }
