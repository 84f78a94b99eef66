// Package encryption encrypts backups in the format of age (age-encryption.org/v1), which also detects every change.
//
// A Key is safe for concurrent use. The nil Key stands for no encryption.
package encryption

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"filippo.io/age"
)

const signature = "age-encryption.org/"

// ErrKeyMismatch marks content that needs another key, or none.
var ErrKeyMismatch = errors.New("--encryption-key does not match")

// Key encrypts with its first identity, and decrypts with any.
type Key struct {
	recipient  age.Recipient
	identities []age.Identity
}

// LoadKey reads a file of age identities, as age-keygen writes it.
func LoadKey(path string) (*Key, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	// The parser's error may quote the file.
	identities, _ := age.ParseIdentities(bytes.NewReader(content))
	if len(identities) > 0 {
		switch first := identities[0].(type) {
		case *age.X25519Identity:
			return &Key{first.Recipient(), identities}, nil
		case *age.HybridIdentity:
			return &Key{first.Recipient(), identities}, nil
		}
	}
	return nil, fmt.Errorf("%q is not a file of age secret keys; create one with `age-keygen --output FILE`", path)
}

// Encrypt writes the output of produce to output.
func (k *Key) Encrypt(output io.Writer, produce func(io.Writer) error) error {
	if k == nil {
		return produce(output)
	}
	writer, err := age.Encrypt(output, k.recipient)
	if err == nil {
		err = produce(writer)
	}
	if err != nil {
		return err
	}
	return writer.Close()
}

// Decrypt returns the plaintext of input.
func (k *Key) Decrypt(input io.Reader) (io.Reader, error) {
	buffered := bufio.NewReader(input)
	if err := k.checkSignature(buffered); err != nil || k == nil {
		return buffered, err
	}
	plaintext, err := age.Decrypt(buffered, k.identities...)
	return plaintext, convertError(err)
}

// DecryptAt is Decrypt with random access.
func (k *Key) DecryptAt(input *io.SectionReader) (*io.SectionReader, error) {
	if err := k.checkSignature(bufio.NewReader(io.NewSectionReader(input, 0, input.Size()))); err != nil || k == nil {
		return input, err
	}
	plaintext, size, err := age.DecryptReaderAt(input, input.Size(), k.identities...)
	return io.NewSectionReader(plaintext, 0, size), convertError(err)
}

// checkSignature refuses plaintext if there is a key, since anyone could have written that.
func (k *Key) checkSignature(input *bufio.Reader) error {
	start, err := input.Peek(len(signature))
	switch isEncrypted := string(start) == signature; {
	case err != nil && !errors.Is(err, io.EOF):
		return err
	case isEncrypted && k == nil:
		return fmt.Errorf("%w: the content is encrypted, and the flag is not set", ErrKeyMismatch)
	case !isEncrypted && k != nil:
		return fmt.Errorf("%w: the content is not encrypted", ErrKeyMismatch)
	}
	return nil
}

func convertError(err error) error {
	if _, isMismatch := errors.AsType[*age.NoIdentityMatchError](err); isMismatch {
		return fmt.Errorf("%w: the content is encrypted with another key", ErrKeyMismatch)
	} else if err != nil {
		return fmt.Errorf("decrypt: %w", err)
	}
	return nil
}
