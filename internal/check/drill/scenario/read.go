package scenario

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/hitless/hitless/internal/format/yamlfile"
)

// Read reads and checks a scenario file.
func Read(path string) (*Scenario, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Parse(path, text)
}

var (
	yamlLine   = regexp.MustCompile(`^(?:yaml: )?line (\d+):`)
	unknownKey = regexp.MustCompile(`field (\S+) not found in type \S+`)
)

// Parse checks a scenario and fills in its defaults. Every error names its line.
func Parse(path string, text []byte) (*Scenario, error) {
	s := &Scenario{Path: path, Text: string(text), Digest: fmt.Sprintf("%.8x", sha256.Sum256(text)), lines: map[string]int{}}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	var root yaml.Node
	err := cmp.Or(decoder.Decode(s), yaml.Unmarshal(text, &root))
	if err == nil {
		err = checkOneDocument(decoder)
	}
	if errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%s: the file is empty", path)
	}
	if err != nil {
		if line, advice := yamlfile.Slip(text); line > 0 {
			return nil, fmt.Errorf("%s:%d: %s", path, line, advice)
		}
		return nil, syntaxError(path, err)
	}
	s.index("", root.Content[0])
	if err := s.checkValues("", root.Content[0], reflect.TypeFor[Scenario]()); err != nil {
		return nil, err
	}
	s.setDefaults()
	if err := s.check(); err != nil {
		return nil, err
	}
	return s, nil
}

func syntaxError(path string, err error) error {
	messages := []string{err.Error()}
	if typed, ok := errors.AsType[*yaml.TypeError](err); ok {
		messages = typed.Errors
	}
	for i, m := range messages {
		m = unknownKey.ReplaceAllString(m, `unknown key "$1"`)
		messages[i] = path + ":" + yamlLine.ReplaceAllString(m, "$1:")
	}
	return errors.New(strings.Join(messages, "\n"))
}

// index notes the line of n and of all under it, by keys such as "faults.2.do".
func (s *Scenario) index(key string, n *yaml.Node) {
	s.lines[key] = n.Line
	for i, child := range n.Content {
		switch {
		case n.Kind == yaml.SequenceNode:
			s.index(key+"."+strconv.Itoa(i), child)
		case i%2 == 1:
			s.index(strings.TrimPrefix(key+"."+n.Content[i-1].Value, "."), child)
		}
	}
}

// Errorf returns an error that names the line of a key such as "faults.2.do",
// or of the nearest key above it that the file has.
func (s *Scenario) Errorf(key, format string, args ...any) error {
	near := key
	for near != "" && s.lines[near] == 0 {
		near = near[:max(strings.LastIndex(near, "."), 0)]
	}
	return fmt.Errorf("%s:%d: %s: %s", s.Path, s.lines[near], key, fmt.Sprintf(format, args...))
}

func (s *Scenario) setDefaults() {
	if s.Duration == 0 && !slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.Every.Max > 0 && f.Until == 0 }) {
		s.Duration = s.lastEvent() + Aftermath
	}
	s.Sample = cmp.Or(s.Sample, time.Second)
	s.Mesh.Egress = cmp.Or(s.Mesh.Egress, s.Mesh.Port)
	for i := range s.Mesh.Links {
		s.Mesh.Links[i].Cost = cmp.Or(s.Mesh.Links[i].Cost, 1)
	}
	if r := s.Mesh.Regions; r != nil {
		r.Gateways = cmp.Or(r.Gateways, min(2, r.Relays))
		r.Inside.Cost = cmp.Or(r.Inside.Cost, 1)
		r.Between.Cost = cmp.Or(r.Between.Cost, 10)
	}
	for i := range s.Channels {
		c := &s.Channels[i]
		c.Name, c.Count = cmp.Or(c.Name, c.Path), cmp.Or(c.Count, 1)
		c.Bitrate = cmp.Or(c.Bitrate, 20e3)
		c.Group = cmp.Or(c.Group, 2*time.Second)
		c.Frames = cmp.Or(c.Frames, 60)
		c.Keyframe = cmp.Or(c.Keyframe, 8)
		if len(c.Tracks) == 0 {
			c.Tracks = []string{"video"}
		}
		if len(c.Sources) == 0 {
			c.Sources = []Source{{}, {Cost: 100}}
		}
		for rank := range c.Sources {
			source := &c.Sources[rank]
			source.Name, source.Batch = cmp.Or(source.Name, string(rune('a'+rank))), cmp.Or(source.Batch, 1)
		}
	}
	for i := range s.Viewers {
		v := &s.Viewers[i]
		v.Count = cmp.Or(v.Count, 1)
		v.Budget = cmp.Or(v.Budget, 4*time.Second)
		v.Join = cmp.Or(v.Join, usualJoin)
	}
	for i := range s.Faults {
		f := &s.Faults[i]
		f.Name = cmp.Or(f.Name, fmt.Sprintf("%s (line %d)", f.Do, s.lines["faults."+strconv.Itoa(i)]))
		f.Until = cmp.Or(f.Until, s.Duration)
		f.Then = cmp.Or(f.Then, Backlog)
		f.Speed = cmp.Or(f.Speed, 0.5)
		if sel := f.Sources; sel != nil && sel.Role == "" {
			if sel.Role = Active; sel.Name != "" {
				sel.Role = Both
			}
		}
	}
}

var usualJoin = Span{time.Second, 3 * time.Second}

// lastEvent returns the latest time that the file gives for a join, a departure, a fault or its undoing.
func (s *Scenario) lastEvent() (last time.Duration) {
	for _, v := range s.Viewers {
		last = max(last, cmp.Or(v.Join, usualJoin).Max, v.Leave)
	}
	for _, f := range s.Faults {
		last = max(last, max(f.At, f.Until)+f.For.Max)
	}
	return last
}
