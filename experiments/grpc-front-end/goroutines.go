package main

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"net"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/rovana-cloud/kshard/internal/base/wire"
	"github.com/rovana-cloud/kshard/internal/gateway/etcdwire"
)

// serveWithGoroutines is the rejected design: http2.Framer with a reader and a writer goroutine
// per connection. It serves only single-frame point reads without TLS and ignores the client's
// windows.
func serveWithGoroutines(listener net.Listener, b *backend) {
	for {
		socket, err := listener.Accept()
		checkError(err)
		outputs := make(chan func(*responseWriter), 1024)
		go writeFrames(socket, outputs)
		go readFrames(socket, b, outputs)
	}
}

func readFrames(socket net.Conn, b *backend, outputs chan<- func(*responseWriter)) {
	reader := bufio.NewReader(socket)
	_, err := reader.Discard(len(http2.ClientPreface))
	checkError(err)
	framer := http2.NewFramer(nil, reader)
	framer.SetReuseFrames()
	decoder := hpack.NewDecoder(4096, func(hpack.HeaderField) {})
	var reads []func()
	for {
		frame, err := framer.ReadFrame()
		if err != nil {
			close(outputs)
			return
		}
		switch frame := frame.(type) {
		case *http2.SettingsFrame:
			if !frame.IsAck() {
				outputs <- func(w *responseWriter) { checkError(w.WriteSettingsAck()) }
			}
		case *http2.PingFrame:
			outputs <- func(w *responseWriter) { checkError(w.WritePing(true, frame.Data)) }
		case *http2.HeadersFrame:
			_, err := decoder.Write(frame.HeaderBlockFragment())
			checkError(err)
		case *http2.DataFrame:
			var request etcdwire.RangeRequest
			checkError(request.Decode(frame.Data()[5:]))
			key, streamID := string(request.Key), frame.StreamID
			reads = append(reads, func() {
				b.core.Read(key, func(reply *wire.ReadReply, _ error) {
					outputs <- func(w *responseWriter) { w.writeResponse(streamID, reply) }
				})
			})
		}
		if batch := reads; reader.Buffered() == 0 && len(batch) > 0 {
			reads = nil
			b.driver.Post(func() {
				for _, read := range batch {
					read()
				}
			})
		}
	}
}

type responseWriter struct {
	*http2.Framer
	encoder *hpack.Encoder
	block   bytes.Buffer
	message []byte
}

func (w *responseWriter) writeFields(streamID uint32, isLast bool, fields ...hpack.HeaderField) {
	w.block.Reset()
	for _, field := range fields {
		checkError(w.encoder.WriteField(field))
	}
	checkError(w.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: w.block.Bytes(), EndHeaders: true, EndStream: isLast}))
}

func (w *responseWriter) writeResponse(streamID uint32, reply *wire.ReadReply) {
	response := newResponse(reply)
	var err error
	w.message, err = response.AppendTo(binary.BigEndian.AppendUint32(append(w.message[:0], 0), uint32(response.GetSize())))
	checkError(err)
	w.writeFields(streamID, false, hpack.HeaderField{Name: ":status", Value: "200"}, hpack.HeaderField{Name: "content-type", Value: "application/grpc"})
	checkError(w.WriteData(streamID, false, w.message))
	w.writeFields(streamID, true, hpack.HeaderField{Name: "grpc-status", Value: "0"})
}

func writeFrames(socket net.Conn, outputs <-chan func(*responseWriter)) {
	var buffer bytes.Buffer
	w := &responseWriter{Framer: http2.NewFramer(&buffer, nil)}
	w.encoder = hpack.NewEncoder(&w.block)
	checkError(w.WriteSettings())
	checkError(w.WriteWindowUpdate(0, 1<<30))
	for output := range outputs {
		if output(w); len(outputs) == 0 {
			if _, err := buffer.WriteTo(socket); err != nil {
				return
			}
		}
	}
}
