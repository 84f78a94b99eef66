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
	"sync"

	"filippo.io/age"
)

const signature = "age-encryption.org/"

// ErrKeyMismatch marks content that needs another key, or none.
var ErrKeyMismatch = errors.New("--encryption-key does not match")

// Key encrypts with its first identity, and decrypts with any. It is immutable.
type Key struct {
	recipient  age.Recipient
	identities []age.Identity
	// file is nil if the Key has no later versions.
	file *keyFile
}

// keyFile has the last valid content of a regular file.
type keyFile struct {
	path    string
	mutex   sync.Mutex
	content []byte
	key     *Key
}

// LoadKey reads a file of age identities, as age-keygen writes it.
func LoadKey(path string) (*Key, error) {
	file := &keyFile{path: path}
	if err := file.loadContent(); err != nil {
		return nil, err
	}
	// A pipe has its content only once.
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		file.key.file = nil
	}
	return file.key, nil
}

func (f *keyFile) loadContent() error {
	content, err := os.ReadFile(f.path)
	if err != nil || (f.key != nil && bytes.Equal(content, f.content)) {
		return err
	}
	// The parser's error may quote the file.
	identities, _ := age.ParseIdentities(bytes.NewReader(content))
	var recipient age.Recipient
	if len(identities) > 0 {
		switch first := identities[0].(type) {
		case *age.X25519Identity:
			recipient = first.Recipient()
		case *age.HybridIdentity:
			recipient = first.Recipient()
		}
	}
	if recipient == nil {
		return fmt.Errorf("%q is not a file of age secret keys; create one with `age-keygen --output FILE`", f.path)
	}
	f.content, f.key = content, &Key{recipient, identities, f}
	return nil
}

// Reload returns the Key that the file of k has now, which is the same pointer as long as the content is the same.
// With an error, it returns the last valid one.
func (k *Key) Reload() (*Key, error) {
	if k == nil || k.file == nil {
		return k, nil
	}
	k.file.mutex.Lock()
	defer k.file.mutex.Unlock()
	err := k.file.loadContent()
	return k.file.key, err
}

// GetCurrent is Reload without the error, since a file may be unreadable while it is being replaced.
func (k *Key) GetCurrent() *Key {
	current, _ := k.Reload()
	return current
}

// GetFirst returns a Key that has only the identity with which k encrypts, and no file.
func (k *Key) GetFirst() *Key {
	if k == nil {
		return nil
	}
	return &Key{recipient: k.recipient, identities: k.identities[:1]}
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

// IsEncrypted reports whether content starts like the output of a Key.
func IsEncrypted(content []byte) bool { return bytes.HasPrefix(content, []byte(signature)) }

// checkSignature refuses plaintext if there is a key, since anyone could have written that.
func (k *Key) checkSignature(input *bufio.Reader) error {
	start, err := input.Peek(len(signature))
	switch isEncrypted := IsEncrypted(start); {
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
