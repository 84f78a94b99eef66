package etcdconn

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"

	"github.com/rovana-cloud/kshard/internal/net/poller"
)

// socket is a non-blocking TCP socket that belongs to one worker. It is a net.Conn, so that crypto/tls can run
// on it. Only the TLS handshake uses the embedded, blocking connection.
type socket struct {
	net.Conn
	descriptor    int
	isNonBlocking bool
	// readBudget is the number of bytes after which Read reports the end of the available input.
	readBudget int
	unsent     []byte
}

// dial returns a connected socket, and the stream of its plaintext.
func dial(ctx context.Context, address string, tlsConfig *tls.Config) (_ *socket, plaintext io.ReadWriter, err error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	s := &socket{}
	if s.Conn, err = new(net.Dialer).DialContext(ctx, "tcp", address); err != nil {
		return nil, nil, err
	}
	defer func() { _ = s.Close() }() // The duplicate keeps the connection open.
	if plaintext = s; tlsConfig != nil {
		if tlsConfig = tlsConfig.Clone(); tlsConfig.ServerName == "" {
			tlsConfig.ServerName, _, _ = net.SplitHostPort(address)
		}
		session := tls.Client(s, tlsConfig)
		if err := session.HandshakeContext(ctx); err != nil {
			return nil, nil, err
		}
		plaintext = session
	}
	s.descriptor, err = poller.DuplicateDescriptor(s.Conn)
	s.isNonBlocking = true
	return s, plaintext, err
}

// Read returns os.ErrDeadlineExceeded at the end of the available input, an error that a tls.Conn survives.
func (s *socket) Read(buffer []byte) (int, error) {
	if !s.isNonBlocking {
		return s.Conn.Read(buffer)
	}
	if s.readBudget <= 0 {
		return 0, os.ErrDeadlineExceeded
	}
	size, err := poller.ReadSocket(s.descriptor, buffer)
	if s.readBudget -= size; size < len(buffer) {
		s.readBudget = 0 // A further call would only return EAGAIN.
	}
	switch {
	case poller.IsRetryable(err):
		return 0, os.ErrDeadlineExceeded
	case size == 0 && err == nil:
		return 0, io.EOF
	}
	return size, err
}

// Write accepts all of data, and keeps in unsent what the kernel does not.
func (s *socket) Write(data []byte) (int, error) {
	if !s.isNonBlocking {
		return s.Conn.Write(data)
	}
	var size int
	var err error
	if len(s.unsent) == 0 {
		size, err = s.sendBytes(data)
	}
	s.unsent = append(s.unsent, data[size:]...)
	return len(data), err
}

func (s *socket) flushUnsent() error {
	size, err := s.sendBytes(s.unsent)
	s.unsent = s.unsent[size:]
	return err
}

func (s *socket) sendBytes(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	size, err := poller.WriteSocket(s.descriptor, data)
	if poller.IsRetryable(err) {
		return 0, nil
	}
	return size, err
}

func isEndOfInput(err error) bool { return errors.Is(err, os.ErrDeadlineExceeded) }
