package grpcserver

import (
	"bytes"
	"encoding/binary"

	"golang.org/x/net/http2/hpack"
)

const (
	staticFieldCount = 61
	// fieldOverheadSize is what RFC 7541 adds to the lengths of a field's name and value.
	fieldOverheadSize = 32
)

// fieldKind identifies the header names that the server uses.
type fieldKind uint8

const (
	fieldIgnored fieldKind = iota
	fieldPath
	fieldMethod
	fieldContentType
)

var fieldKinds = map[string]fieldKind{":path": fieldPath, ":method": fieldMethod, "content-type": fieldContentType}

// route is the result of Handler.FindMethod for one path.
type route struct {
	method *Method
	err    error
}

// headerField is the meaning of a header, without its text. A header that a client repeats by index
// therefore costs no comparison and no lookup.
type headerField struct {
	// route is set for fieldPath.
	route      *route
	size       uint32
	nameLength uint16
	kind       fieldKind
	// isAccepted is true if the value of a fieldMethod or a fieldContentType is that of gRPC.
	isAccepted bool
}

// requestHeaders is a decoded header block.
type requestHeaders struct {
	// route is nil if the block has no path.
	route          *route
	isPost, isGRPC bool
	size           int
}

func (h *requestHeaders) addField(field headerField) {
	h.size += int(field.size)
	switch field.kind {
	case fieldPath:
		h.route = field.route
	case fieldMethod:
		h.isPost = field.isAccepted
	case fieldContentType:
		h.isGRPC = field.isAccepted
	}
}

// headerTable is the dynamic HPACK table of one connection. Its oldest field is first.
type headerTable struct {
	fields        []headerField
	size, maxSize uint32
}

func (t *headerTable) evictFields() {
	for t.size > t.maxSize {
		t.size -= t.fields[0].size
		t.fields[0], t.fields = headerField{}, t.fields[1:]
	}
}

// headerDecoder decodes HPACK (RFC 7541) for all connections of a worker. Unlike hpack.Decoder, it allocates
// no string for a literal, such as the grpc-timeout that differs in every call.
type headerDecoder struct {
	handler Handler
	// routes holds the paths that have a method.
	routes       map[string]*route
	staticFields [staticFieldCount]headerField
	text         bytes.Buffer

	// remaining is the undecoded rest of the current block. It is empty once isMalformed is set.
	remaining   []byte
	isMalformed bool
}

func newHeaderDecoder(handler Handler) *headerDecoder {
	d := &headerDecoder{handler: handler, routes: map[string]*route{}}
	for index := range d.staticFields {
		fields, _ := hpack.NewDecoder(0, nil).DecodeFull([]byte{0x80 | byte(index+1)}) // The index is valid.
		d.staticFields[index] = d.setValue(newField([]byte(fields[0].Name)), []byte(fields[0].Value))
	}
	return d
}

func newField(name []byte) headerField {
	return headerField{kind: fieldKinds[string(name)], nameLength: uint16(len(name))}
}

func (d *headerDecoder) setValue(field headerField, value []byte) headerField {
	field.size = uint32(int(field.nameLength) + len(value) + fieldOverheadSize)
	switch field.kind {
	case fieldPath:
		field.route = d.findRoute(value)
	case fieldMethod:
		field.isAccepted = string(value) == "POST"
	case fieldContentType:
		field.isAccepted = bytes.HasPrefix(value, []byte(contentType))
	}
	return field
}

func (d *headerDecoder) findRoute(path []byte) *route {
	found := d.routes[string(path)]
	if found == nil {
		found = &route{}
		if found.method, found.err = d.handler.FindMethod(string(path)); found.err == nil {
			d.routes[string(path)] = found
		}
	}
	return found
}

// decodeBlock decodes a complete header block and updates table. After an invalid block, table is unusable.
func (d *headerDecoder) decodeBlock(table *headerTable, block []byte) (headers requestHeaders, isValid bool) {
	for d.remaining, d.isMalformed = block, false; len(d.remaining) > 0; {
		switch first := d.remaining[0]; {
		case first&0x80 != 0:
			headers.addField(d.getField(table, d.readInteger(7)))
		case first&0x40 != 0:
			field := d.readLiteral(table, 6)
			headers.addField(field)
			table.fields, table.size = append(table.fields, field), table.size+field.size
			table.evictFields()
		case first&0x20 != 0:
			// A size update must precede the fields.
			if table.maxSize = uint32(d.readInteger(5)); table.maxSize > headerTableSize || (headers.size > 0 && table.size > 0) {
				d.markMalformed()
			}
			table.evictFields()
		default:
			headers.addField(d.readLiteral(table, 4))
		}
	}
	return headers, !d.isMalformed
}

func (d *headerDecoder) markMalformed() { d.remaining, d.isMalformed = nil, true }

func (d *headerDecoder) getField(table *headerTable, index int) headerField {
	switch {
	case index == 0 || index > staticFieldCount+len(table.fields):
		d.markMalformed()
		return headerField{}
	case index <= staticFieldCount:
		return d.staticFields[index-1]
	default:
		return table.fields[len(table.fields)+staticFieldCount-index]
	}
}

func (d *headerDecoder) readLiteral(table *headerTable, prefixBits int) headerField {
	var field headerField
	if nameIndex := d.readInteger(prefixBits); nameIndex > 0 {
		field = d.getField(table, nameIndex)
	} else {
		field = newField(d.readString())
	}
	return d.setValue(field, d.readString())
}

// readInteger refuses values far above maxHeaderSize, which are valid as no index, length or table size.
func (d *headerDecoder) readInteger(prefixBits int) int {
	if len(d.remaining) == 0 {
		d.markMalformed()
		return 0
	}
	mask := 1<<prefixBits - 1
	prefix := int(d.remaining[0]) & mask
	if d.remaining = d.remaining[1:]; prefix < mask {
		return prefix
	}
	excess, length := binary.Uvarint(d.remaining)
	if length <= 0 || length == binary.MaxVarintLen64 || excess > maxHeaderSize {
		d.markMalformed()
		return 0
	}
	d.remaining = d.remaining[length:]
	return prefix + int(excess)
}

// readString returns bytes that are valid until its next call.
func (d *headerDecoder) readString() []byte {
	isHuffmanCoded := len(d.remaining) > 0 && d.remaining[0]&0x80 != 0
	length := d.readInteger(7)
	if length > len(d.remaining) {
		d.markMalformed()
		return nil
	}
	encoded := d.remaining[:length]
	if d.remaining = d.remaining[length:]; !isHuffmanCoded {
		return encoded
	}
	d.text.Reset()
	if _, err := hpack.HuffmanDecode(&d.text, encoded); err != nil {
		d.markMalformed()
	}
	return d.text.Bytes()
}
