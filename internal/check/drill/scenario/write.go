package scenario

import (
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// Draft returns a scenario as its file has it, unchecked and without defaults, for a program to change.
func Draft(text string) (*Scenario, error) {
	s := new(Scenario)
	return s, yaml.Unmarshal([]byte(text), s)
}

// String writes a draft as a file, with a line for each link, source, set of viewers and fault.
func (s *Scenario) String() string {
	var root yaml.Node
	_ = root.Encode(s) // every field can be encoded
	fold(&root, 0)
	var text strings.Builder
	encoder := yaml.NewEncoder(&text)
	encoder.SetIndent(2)
	_ = encoder.Encode(&root) // a Builder takes everything
	return text.String()
}

// fold puts each entry of a list on one line, unless it has entries of its own.
func fold(n *yaml.Node, lists int) (hasEntries bool) {
	if n.Kind == yaml.SequenceNode {
		lists++
	}
	for _, child := range n.Content {
		hasEntries = fold(child, lists) || hasEntries || n.Kind == yaml.SequenceNode && child.Kind == yaml.MappingNode
	}
	if !hasEntries && lists > 0 && n.Kind != yaml.ScalarNode {
		n.Style = yaml.FlowStyle
	}
	return hasEntries
}

// MarshalYAML implements yaml.Marshaler.
func (r Rate) MarshalYAML() (any, error) {
	return strconv.FormatFloat(float64(r)/1e3, 'f', -1, 64) + "kbit", nil
}

// MarshalYAML implements yaml.Marshaler.
func (s Share) MarshalYAML() (any, error) {
	return strconv.FormatFloat(float64(s)*100, 'f', -1, 32) + "%", nil
}

// MarshalYAML implements yaml.Marshaler.
func (s Span) MarshalYAML() (any, error) {
	if s.Min == s.Max {
		return s.Min.String(), nil
	}
	return s.Min.String() + ".." + s.Max.String(), nil
}
