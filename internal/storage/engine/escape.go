package engine

import (
	"bytes"
	"strings"
)

const (
	// Terminator ends an escaped string inside a key.
	Terminator = 0
	// Escape precedes the successor of byte 0 or 1.
	Escape = 1
)

// AppendEscaped appends text without the byte Terminator. Followed by that byte, the results sort as their texts do.
func AppendEscaped(buffer []byte, text string) []byte {
	if strings.IndexByte(text, Terminator) < 0 && strings.IndexByte(text, Escape) < 0 {
		return append(buffer, text...)
	}
	for index := range len(text) {
		if character := text[index]; character <= Escape {
			buffer = append(buffer, Escape, character+1)
		} else {
			buffer = append(buffer, character)
		}
	}
	return buffer
}

// DecodeEscaped reverses AppendEscaped.
func DecodeEscaped(escaped []byte) string {
	if bytes.IndexByte(escaped, Escape) < 0 {
		return string(escaped)
	}
	text := make([]byte, 0, len(escaped))
	for index := 0; index < len(escaped); index++ {
		character := escaped[index]
		if character == Escape && index+1 < len(escaped) {
			index++
			character = escaped[index] - 1
		}
		text = append(text, character)
	}
	return string(text)
}
