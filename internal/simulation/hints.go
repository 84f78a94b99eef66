package simulation

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/rovana-cloud/kshard/internal/base/domain"
	"github.com/rovana-cloud/kshard/internal/base/kubeobject"
	"github.com/rovana-cloud/kshard/internal/base/payload"
	"github.com/rovana-cloud/kshard/internal/base/selector"
	"github.com/rovana-cloud/kshard/internal/simulation/oracle"
)

// The attributes of the clients' values. Each is absent or one of attributeValues.
var (
	labelAttribute, nodeAttribute = kubeobject.Attribute{IsLabel: true, Name: "a"}, kubeobject.Attribute{Name: "spec.nodeName"}
	attributeValues               = []string{"0", "1", "2"}
)

// formatPod returns a value that starts with valueText, and whose attributes follow from number.
func formatPod(number int) []byte {
	label, node := "", ""
	if index := number % 4; index < len(attributeValues) {
		label = fmt.Sprintf("%q:%q", labelAttribute.Name, attributeValues[index])
	}
	if index := number % 5; index < len(attributeValues) {
		node = attributeValues[index]
	}
	return fmt.Appendf(nil, `%s%d","apiVersion":"v1","kind":"Pod","metadata":{"labels":{%s}},"spec":{"nodeName":%q}}`, valueText, number, label, node)
}

// drawHint usually returns nil.
func (c *clients) drawHint() *selector.Hint {
	if !c.drawChance(0.3) {
		return nil
	}
	hint := &selector.Hint{APIVersion: drawElement(c.random, "", "", "", "v1", "v2")}
	for range drawElement(c.random, 1, 1, 2) {
		hint.Requirements = append(hint.Requirements, selector.Requirement{
			Attribute: drawElement(c.random, labelAttribute, nodeAttribute), Values: attributeValues[c.random.IntN(len(attributeValues)):][:1:1],
			IsNegated: c.drawChance(0.2), MatchesAbsent: c.drawChance(0.2),
		})
	}
	return hint
}

// newOmissionTest returns the oracle's test of whether hint lets the store omit a stored value. It does not use the store's parser.
func newOmissionTest(hint *selector.Hint) func(stored []byte) bool {
	if hint == nil {
		return nil
	}
	return func(stored []byte) bool {
		var pod struct {
			APIVersion string
			Metadata   struct{ Labels map[string]string }
			Spec       struct{ NodeName string }
		}
		value, err := payload.AppendDecoded(nil, stored)
		if err != nil || json.Unmarshal(value, &pod) != nil || hint.APIVersion != "" && hint.APIVersion != pod.APIVersion {
			return false
		}
		return slices.ContainsFunc(hint.Requirements, func(requirement selector.Requirement) bool {
			actual := pod.Spec.NodeName
			if requirement.Attribute.IsLabel {
				actual = pod.Metadata.Labels[requirement.Attribute.Name]
			}
			if actual == "" {
				return !requirement.MatchesAbsent
			}
			return slices.Contains(requirement.Values, actual) == requirement.IsNegated
		})
	}
}

// addRandomWatch records a watch of a random span, which may have a hint.
func (c *clients) addRandomWatch(after domain.Revision) *oracle.Watch {
	record := c.history.AddWatch(drawElement(c.random, querySpans...), after)
	record.Hint = c.drawHint()
	record.MayOmit = newOmissionTest(record.Hint)
	return record
}
