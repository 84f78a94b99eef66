package grpcserver

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"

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

	// remaining is the undecoded rest of the current fragment. It is empty once isMalformed or isTruncated is set.
	remaining                []byte
	isMalformed, isTruncated bool
}

// tokenKind names the units in which a block is decoded.
type tokenKind uint8

const (
	tokenInstruction tokenKind = iota
	tokenName
	tokenValue
)

// blockState is the progress of decoding one header block. Its size does not depend on that of the block.
type blockState struct {
	headers   requestHeaders
	nextToken tokenKind
	// literal is the field whose value is the next token. The table gets it if isIndexed.
	literal   headerField
	isIndexed bool
	// partialToken is the start of a token that spans fragments.
	partialToken []byte
	// skippedSize is the number of bytes that a string above maxHeaderSize still lacks.
	skippedSize int
}

// skippedString replaces a string above maxHeaderSize. It is no known name or value, and fits in no table.
var skippedString = bytes.Repeat([]byte{'?'}, headerTableSize)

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

// decodeFragment decodes the next part of a header block and updates table. After an invalid block, table is unusable.
func (d *headerDecoder) decodeFragment(table *headerTable, block *blockState, fragment []byte, isLast bool) (isValid bool) {
	isCopied := len(block.partialToken) > 0
	if isCopied {
		fragment = append(block.partialToken, fragment...)
	}
	d.remaining, d.isMalformed, d.isTruncated, block.partialToken = fragment, false, false, nil
	for d.skipInput(block); len(d.remaining) > 0; {
		token := d.remaining
		if d.decodeToken(table, block); d.isTruncated {
			if block.partialToken = token; !isCopied {
				block.partialToken = bytes.Clone(token)
			}
		}
		isCopied = false
	}
	return !d.isMalformed && (!isLast || (!d.isTruncated && block.nextToken == tokenInstruction && block.skippedSize == 0))
}

// decodeToken changes neither table nor block if the token is truncated.
func (d *headerDecoder) decodeToken(table *headerTable, block *blockState) {
	if block.nextToken == tokenInstruction {
		d.decodeInstruction(table, block)
		return
	}
	switch text := d.readString(block); {
	case d.isTruncated:
	case block.nextToken == tokenName:
		block.literal, block.nextToken = newField(text), tokenValue
	default:
		field := d.setValue(block.literal, text)
		block.headers.addField(field)
		if block.nextToken = tokenInstruction; block.isIndexed {
			table.fields, table.size = append(table.fields, field), table.size+field.size
			table.evictFields()
		}
	}
}

func (d *headerDecoder) decodeInstruction(table *headerTable, block *blockState) {
	// The highest set bit of an instruction gives its kind, and the bits below it start an integer.
	const indexedFieldBits, indexedLiteralBits, sizeUpdateBits, plainLiteralBits = 7, 6, 5, 4
	prefixBits := max(bits.Len8(d.remaining[0])-1, plainLiteralBits)
	switch value := d.readInteger(prefixBits); {
	case d.isTruncated:
	case prefixBits == indexedFieldBits:
		block.headers.addField(d.getField(table, value))
	case prefixBits == sizeUpdateBits:
		// A size update must precede the fields.
		if table.maxSize = uint32(value); table.maxSize > headerTableSize || (block.headers.size > 0 && table.size > 0) {
			d.markMalformed()
		}
		table.evictFields()
	case value == 0:
		block.nextToken, block.isIndexed = tokenName, prefixBits == indexedLiteralBits
	default:
		block.literal, block.nextToken, block.isIndexed = d.getField(table, value), tokenValue, prefixBits == indexedLiteralBits
	}
}

func (d *headerDecoder) skipInput(block *blockState) {
	size := min(block.skippedSize, len(d.remaining))
	d.remaining, block.skippedSize = d.remaining[size:], block.skippedSize-size
}

func (d *headerDecoder) markMalformed() { d.remaining, d.isMalformed = nil, true }

func (d *headerDecoder) markTruncated() { d.remaining, d.isTruncated = nil, true }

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

// readInteger refuses values above math.MaxInt32.
func (d *headerDecoder) readInteger(prefixBits int) int {
	if len(d.remaining) == 0 {
		d.markTruncated()
		return 0
	}
	mask := 1<<prefixBits - 1
	prefix := int(d.remaining[0]) & mask
	if d.remaining = d.remaining[1:]; prefix < mask {
		return prefix
	}
	excess, length := binary.Uvarint(d.remaining)
	if length == 0 {
		d.markTruncated()
		return 0
	}
	if length < 0 || length == binary.MaxVarintLen64 || excess > uint64(math.MaxInt32-prefix) {
		d.markMalformed()
		return 0
	}
	d.remaining = d.remaining[length:]
	return prefix + int(excess)
}

// readString returns bytes that are valid until its next call.
func (d *headerDecoder) readString(block *blockState) []byte {
	isHuffmanCoded := len(d.remaining) > 0 && d.remaining[0]&0x80 != 0
	length := d.readInteger(7)
	if length > maxHeaderSize {
		block.skippedSize = length
		d.skipInput(block)
		return skippedString
	}
	if length > len(d.remaining) {
		d.markTruncated()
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
