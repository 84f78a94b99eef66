package domain

import (
	"fmt"

	"github.com/rovana-cloud/kshard/internal/base/codec"
	"github.com/rovana-cloud/kshard/internal/base/keyspace"
	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
	"github.com/rovana-cloud/kshard/internal/base/selector"
)

// Index defines an index of the objects under Prefix by one label or field. Every shard keeps it for its own keys.
type Index struct {
	// Prefix is the key prefix of a type.
	Prefix  string `json:"prefix"`
	IsLabel bool   `json:"is_label,omitempty"`
	// Name is the label's key, or the field's name in a field selector.
	Name string `json:"name"`
}

// Code implements codec.Coder.
func (m *Index) Code(c *codec.Codec) {
	c.RequireVersion(codec.Version6, true)
	c.CodeString(&m.Prefix)
	c.CodeBool(&m.IsLabel)
	c.CodeString(&m.Name)
}

// GetSpan returns the keys that the index covers.
func (m Index) GetSpan() keyspace.Span { return keyspace.NewPrefixSpan(m.Prefix) }

// GetAttribute returns the indexed label or field.
func (m Index) GetAttribute() kubeobject.Attribute {
	return kubeobject.Attribute{IsLabel: m.IsLabel, Name: m.Name}
}

// CanServe reports whether the index, once complete, finds the keys of span that may meet requirement.
func (m Index) CanServe(span keyspace.Span, requirement *selector.Requirement) bool {
	return requirement.Attribute == m.GetAttribute() && !requirement.IsNegated && m.GetSpan().ContainsSpan(span)
}

// GetKind returns "label" or "field".
func (m Index) GetKind() string {
	if m.IsLabel {
		return "label"
	}
	return "field"
}

func (m Index) String() string { return fmt.Sprintf("%q by %s %q", m.Prefix, m.GetKind(), m.Name) }
