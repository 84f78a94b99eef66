package grpcserver

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"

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

// adoptSocket completes the handshake and transfers the socket's descriptor to w. It returns io.EOF for a
// connection that has ended in order: one that sent nothing, or an HTTP/1 request that has been answered.
func (s *Server) adoptSocket(socket net.Conn, w *worker) error {
	// Closing the original removes it from the runtime's poller; the duplicate stays open.
	closeSocket := func() { _ = socket.Close() }
	defer closeSocket()
	ctx, cancel := context.WithTimeout(s.acceptContext, s.options.StallTimeout)
	defer cancel()
	context.AfterFunc(ctx, closeSocket)

	client, plaintext := &Client{Address: socket.RemoteAddr().String()}, socket
	client.Name, _, _ = net.SplitHostPort(client.Address) // A Unix socket has no host.
	var session *tlsSession
	if s.options.TLSConfig != nil {
		var err error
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
	_, err := io.ReadFull(plaintext, firstBytes)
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
