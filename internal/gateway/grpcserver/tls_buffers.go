package grpcserver

import (
	"bytes"
	"crypto/tls"
	"reflect"
)

// tlsBuffers points to the input buffers of a tls.Conn. They grow to several times the largest record and never shrink,
// and crypto/tls has no API for them. A session therefore borrows the buffer of its worker for each read, and keeps only
// an incomplete record. TestIdleTLSSessionRetainsNoBuffer fails if a Go release renames the fields.
type tlsBuffers struct {
	// plaintext refers to a decrypted record in records.
	records, handshake *bytes.Buffer
	plaintext          *bytes.Reader
}

func findTLSBuffers(connection *tls.Conn) tlsBuffers {
	return tlsBuffers{
		records: findTLSField[bytes.Buffer](connection, "rawInput"), handshake: findTLSField[bytes.Buffer](connection, "hand"),
		plaintext: findTLSField[bytes.Reader](connection, "input"),
	}
}

// findTLSField returns an unrelated value if connection has no such field.
func findTLSField[T any](connection *tls.Conn, name string) *T {
	if field := reflect.ValueOf(connection).Elem().FieldByName(name); field.IsValid() && field.Type() == reflect.TypeFor[T]() {
		return (*T)(field.Addr().UnsafePointer())
	}
	return new(T)
}

// borrowBuffer makes the tls.Conn read its records into shared, until returnBuffer.
func (b tlsBuffers) borrowBuffer(shared []byte) {
	*b.records = *bytes.NewBuffer(append(shared[:0], b.records.Bytes()...))
}

// returnBuffer discards unread plaintext.
func (b tlsBuffers) returnBuffer() {
	var remainder []byte // An empty slice of the shared buffer would keep that alive.
	*b.records = *bytes.NewBuffer(append(remainder, b.records.Bytes()...))
	b.plaintext.Reset(nil)
	if b.handshake.Len() == 0 {
		*b.handshake = bytes.Buffer{}
	}
}
