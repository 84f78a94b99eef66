package grpcserver

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/rovana-cloud/kshard/internal/net/poller"
)

// Client describes the other end of a connection. It is immutable.
type Client struct {
	// Address is HOST:PORT.
	Address string
	// CertificateName is the common name of the client's certificate. It is empty without TLS.
	CertificateName string
	// Name is CERTIFICATE_NAME@HOST, or HOST without TLS. All connections of one program share it.
	Name string
}

// GetClient is safe on any goroutine.
func (s *Stream) GetClient() *Client { return s.connection.client }

// IsFromProxy reports whether the connection may carry the calls of several clients. It belongs to the worker.
func (s *Stream) IsFromProxy() bool { return s.connection.isProxy }

// waitForInput returns once a read of socket would not block. Until then the connection needs no buffer.
func waitForInput(socket net.Conn) error {
	source, hasDescriptor := socket.(syscall.Conn)
	if !hasDescriptor {
		return nil
	}
	rawSocket, err := source.SyscallConn()
	if err != nil {
		return err
	}
	return rawSocket.Read(func(descriptor uintptr) bool {
		_, _, err := unix.Recvfrom(int(descriptor), make([]byte, 1), unix.MSG_PEEK)
		return !poller.IsRetryable(err)
	})
}

// adoptSocket completes the handshake and transfers the socket's descriptor to w. It returns io.EOF for a
// connection that has ended in order: one that sent nothing, or an HTTP/1 request that has been answered.
func (s *Server) adoptSocket(ctx context.Context, accepted net.Conn, w *worker) error {
	// Closing the original removes it from the runtime's poller; the duplicate stays open.
	closeSocket := func() { _ = accepted.Close() }
	defer closeSocket()
	context.AfterFunc(ctx, closeSocket)
	if err := waitForInput(accepted); err != nil {
		return fmt.Errorf("wait for the first byte: %w", err)
	}
	socket, err := s.handshakes.Admit(ctx, accepted)
	if err != nil {
		return fmt.Errorf("wait for other handshakes: %w", err)
	}
	defer func() { _ = socket.Close() }()

	client, plaintext := &Client{Address: socket.RemoteAddr().String()}, net.Conn(socket)
	client.Name, _, _ = net.SplitHostPort(client.Address) // A Unix socket has no host.
	var session *tlsSession
	if s.options.TLSConfig != nil {
		session, err = startTLSSession(ctx, socket, s.options.TLSConfig)
		if err != nil {
			return err
		}
		plaintext = session.connection
		if chains := session.connection.ConnectionState().VerifiedChains; len(chains) > 0 {
			client.CertificateName = chains[0][0].Subject.CommonName
			client.Name = client.CertificateName + "@" + client.Name
		}
	}
	firstBytes := make([]byte, len(httpGetPrefix))
	_, err = io.ReadFull(plaintext, firstBytes)
	if err != nil {
		return fmt.Errorf("read the connection preface: %w", err)
	}
	if string(firstBytes) == httpGetPrefix {
		return cmp.Or(answerHTTPGet(plaintext, s.options.HTTPDocuments), io.EOF)
	}
	descriptor, err := poller.DuplicateDescriptor(socket)
	if err != nil {
		return err
	}
	if session != nil {
		session.isDetached = true
	}
	w.post(func() { w.addConnection(descriptor, session, client, firstBytes) })
	return nil
}
