package grpcserver

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// httpGetPrefix starts an HTTP/1 GET request. The HTTP/2 preface is longer and starts differently.
const httpGetPrefix = "GET "

// answerHTTPGet answers one HTTP/1 request, whose httpGetPrefix has been read from connection.
func answerHTTPGet(connection io.ReadWriter, documents map[string]string) error {
	input := io.MultiReader(strings.NewReader(httpGetPrefix), io.LimitReader(connection, maxHeaderSize))
	request, err := http.ReadRequest(bufio.NewReader(input))
	if err != nil {
		return fmt.Errorf("read an HTTP/1 request of at most %d bytes: %w", maxHeaderSize, err)
	}
	response := http.Response{
		StatusCode: http.StatusOK, ProtoMajor: 1, ProtoMinor: 1, Close: true, Header: http.Header{"Content-Type": {"application/json"}},
	}
	body, exists := documents[request.URL.Path]
	if !exists {
		response.StatusCode, body = http.StatusNotFound, `{"error":"unknown path: this port serves gRPC"}`
	}
	response.ContentLength, response.Body = int64(len(body)), io.NopCloser(strings.NewReader(body))
	return response.Write(connection)
}
