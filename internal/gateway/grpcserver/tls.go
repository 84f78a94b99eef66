package grpcserver

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"

	"golang.org/x/net/http2"
)

// adaptTLSConfig returns a copy of config that negotiates HTTP/2.
func adaptTLSConfig(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.NextProtos = []string{http2.NextProtoTLS}
	config.DynamicRecordSizingDisabled = true
	if getConfig := config.GetConfigForClient; getConfig != nil {
		config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			selected, err := getConfig(hello)
			if selected != nil {
				selected = adaptTLSConfig(selected)
			}
			return selected, err
		}
	}
	return config
}

// tlsSession runs crypto/tls without blocking. It is the net.Conn beneath its own tls.Conn: until
// isDetached is set it forwards to the socket, and afterwards it reads from and writes to memory.
type tlsSession struct {
	net.Conn
	connection    *tls.Conn
	certificate   *x509.Certificate
	buffers       tlsBuffers
	isDetached    bool
	input, output []byte
}

func startTLSSession(ctx context.Context, socket net.Conn, config *tls.Config) (*tlsSession, error) {
	session := &tlsSession{Conn: socket}
	session.connection = tls.Server(session, config)
	session.buffers = findTLSBuffers(session.connection)
	if err := session.connection.HandshakeContext(ctx); err != nil {
		return nil, fmt.Errorf("TLS handshake: %w", err)
	}
	if chains := session.connection.ConnectionState().VerifiedChains; len(chains) > 0 {
		session.certificate = chains[0][0]
	}
	return session, nil
}

// Read implements net.Conn. A tls.Conn keeps a partial record across a read timeout, which
// therefore stands for the end of the available input.
func (s *tlsSession) Read(buffer []byte) (int, error) {
	if !s.isDetached {
		return s.Conn.Read(buffer)
	}
	if len(s.input) == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	length := copy(buffer, s.input)
	s.input = s.input[length:]
	return length, nil
}

// Write implements net.Conn.
func (s *tlsSession) Write(data []byte) (int, error) {
	if !s.isDetached {
		return s.Conn.Write(data)
	}
	s.output = append(s.output, data...)
	return len(data), nil
}

// decrypt passes the plaintext of every complete record to consume, by way of recordBuffer and scratch.
func (s *tlsSession) decrypt(ciphertext, recordBuffer, scratch []byte, consume func([]byte)) error {
	// Replies to key updates wait in output for the next write.
	const maxPendingOutput = 64 << 10
	s.input = ciphertext
	s.buffers.borrowBuffer(recordBuffer)
	defer s.buffers.returnBuffer()
	for {
		length, err := s.connection.Read(scratch)
		consume(scratch[:length])
		switch {
		case len(s.output) > maxPendingOutput:
			return errors.New("too many TLS key updates")
		case errors.Is(err, os.ErrDeadlineExceeded):
			return nil
		case err != nil:
			return err
		}
	}
}

// getRetainedSize returns the memory of the session's buffers between two calls of decrypt.
func (s *tlsSession) getRetainedSize() int {
	return s.buffers.records.Cap() + s.buffers.handshake.Cap() + cap(s.output)
}

// encrypt appends the records for plaintext to buffer.
func (s *tlsSession) encrypt(buffer, plaintext []byte) ([]byte, error) {
	s.output = append(buffer, s.output...)
	_, err := s.connection.Write(plaintext)
	buffer, s.output = s.output, nil
	return buffer, err
}
