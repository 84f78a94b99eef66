// Package selector defines the hint with which a client tells the store that it needs only some objects of a list or a watch.
//
// The store may return more than a hint matches, never less, so the client still applies its exact selector. Any part
// of the store may therefore ignore a hint, or some of its requirements.
//
// The package has no state, and imports only kubeobject and protowire, so that API servers can import it. A Hint is
// immutable once it is in use.
package selector

import (
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
)

// Requirement tests one label or field. It matches every object for which the attribute is kubeobject.Unknown.
//
//	Selector        Values  IsNegated  MatchesAbsent
//	a in (x,y)      x, y    false      false
//	a notin (x,y)   x, y    true       true
//	a               none    true       false
//	!a              none    false      true
type Requirement struct {
	Attribute kubeobject.Attribute
	// A present attribute matches if Values contains it, or with IsNegated if Values does not.
	Values    []string
	IsNegated bool
	// MatchesAbsent must also be set for a field of a custom resource whose schema may give it a default.
	MatchesAbsent bool
}

// NewFieldRequirement returns the requirement "name=value", or "name!=value" if isNegated is set.
func NewFieldRequirement(name, value string, isNegated bool) Requirement {
	return Requirement{
		Attribute: kubeobject.Attribute{Name: name}, Values: []string{value}, IsNegated: isNegated, MatchesAbsent: (value == "") != isNegated,
	}
}

// MatchAttribute reports whether r accepts value and presence, the results of kubeobject.View.GetAttribute.
func (r *Requirement) MatchAttribute(value []byte, presence kubeobject.Presence) bool {
	if presence != kubeobject.Present {
		return presence == kubeobject.Unknown || r.MatchesAbsent
	}
	return slices.ContainsFunc(r.Values, func(listed string) bool { return listed == string(value) }) != r.IsNegated
}

// Hint is a conjunction of requirements. A nil Hint matches everything.
type Hint struct {
	// APIVersion, unless it is empty, makes the hint match every object that is stored in another apiVersion.
	// A custom resource needs it, because a conversion webhook can change labels and fields.
	APIVersion   string
	Requirements []Requirement
}

// GetMemorySize approximates the bytes that h occupies.
func (h *Hint) GetMemorySize() int64 {
	const requirementBytes, valueBytes = 96, 32
	if h == nil {
		return 0
	}
	size := len(h.APIVersion)
	for _, requirement := range h.Requirements {
		size += requirementBytes + len(requirement.Attribute.Name)
		for _, value := range requirement.Values {
			size += valueBytes + len(value)
		}
	}
	return int64(size)
}

// MatchValue reports whether the client may need value, which is in the form that the client wrote. It does not allocate.
func (h *Hint) MatchValue(value []byte) bool {
	if h == nil {
		return true
	}
	view := kubeobject.NewView(value)
	return h.MatchView(&view)
}

// MatchView is MatchValue for a value whose header has been read.
func (h *Hint) MatchView(view *kubeobject.View) bool {
	if h == nil || h.APIVersion != "" && h.APIVersion != string(view.APIVersion) {
		return true
	}
	for index := range h.Requirements {
		if requirement := &h.Requirements[index]; !requirement.MatchAttribute(view.GetAttribute(requirement.Attribute)) {
			return false
		}
	}
	return true
}
