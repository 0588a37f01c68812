package scenario

import (
	"errors"
	"fmt"
	"io"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// YAML takes some slips of the pen for values. A drill that then ran without its faults would pass.

// checkOneDocument refuses anything that follows the document that decoder has read.
func checkOneDocument(decoder *yaml.Decoder) error {
	for {
		var extra yaml.Node
		switch err := decoder.Decode(&extra); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case extra.Content[0].Tag != "!!null":
			return fmt.Errorf("line %d: a second YAML document starts here; remove the ---", extra.Line)
		}
	}
}

// misreadInteger matches what YAML reads as octal, or may read as another number than the writer meant.
var misreadInteger = regexp.MustCompile(`^[-+]?(0\d+|\d*\.(\d{3}|\d*[1-9]\d*))$`)

// checkValues refuses the empty and misread values at or under n, which was decoded into a t.
func (s *Scenario) checkValues(key string, n *yaml.Node, t reflect.Type) error {
	if t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	zero := reflect.Zero(t)
	whole := zero.CanInt() || zero.CanUint()
	switch {
	case n.Tag == "!!null" && (whole || zero.CanFloat() || t.Kind() == reflect.Bool || t == reflect.TypeFor[Span]()):
		return s.Errorf(key, "want a value; or leave the key out")
	case whole && misreadInteger.MatchString(n.Value):
		return s.Errorf(key, "want a whole number with no point and no leading 0, and not %s", n.Value)
	case n.Kind == yaml.SequenceNode && t.Kind() == reflect.Slice:
		for i, item := range n.Content {
			if err := s.checkValues(key+"."+strconv.Itoa(i), item, t.Elem()); err != nil {
				return err
			}
		}
	case n.Kind == yaml.MappingNode && t.Kind() == reflect.Struct:
		for pair := range slices.Chunk(n.Content, 2) {
			for _, f := range reflect.VisibleFields(t) {
				if name, _, _ := strings.Cut(f.Tag.Get("yaml"), ","); name == pair[0].Value {
					if err := s.checkValues(strings.TrimPrefix(key+"."+name, "."), pair[1], f.Type); err != nil {
						return err
					}
				}
			}
		}
	}
	return nil
}
