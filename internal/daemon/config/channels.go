package config

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/hitless/hitless/internal/core/ingress"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/pattern"
)

// Lineup returns the relay's line-up. A track with no clock is refused by default, but for --dev.
func (s Settings) Lineup() *lineup.Lineup {
	if s.Timing == lineup.Unstated && !s.Dev {
		s.Timing = lineup.Declared
	}
	return lineup.New(s.Timing, s.Channels...)
}

// channels reads the line-up, once the relays are known.
func (p *parser) channels(f field) {
	if !p.mesh.Whole() {
		p.fail(f, "a file with channels must end with a line of three dots (...), which shows that it was not cut short")
	}
	before, items := len(p.problems), p.items(f)
	for _, item := range items {
		p.mesh.Channels = append(p.mesh.Channels, p.rule(item))
	}
	if len(p.problems) > before {
		return
	}
	p.askForEncoders(items)
	all := lineup.New(lineup.Unstated, p.mesh.Channels...)
	for i, item := range items {
		if by, hidden := all.Hidden(i); hidden {
			p.fail(item, "this entry can never apply, since the one on line %d matches its channels first; put the narrower entry first", items[by].line)
		}
	}
}

func (p *parser) rule(item field) (r lineup.Rule) {
	fields := p.fields(item)
	var tracks []field
	var prefer, bridge field
	for _, f := range fields {
		switch f.name {
		case "match":
			r.Match = p.match(f)
		case "period":
			r.Period = p.period(f)
		case "timing":
			if p.scalar(f) {
				var err error
				r.Timing, err = lineup.ParseTiming(f.Value)
				p.check(f, err)
			}
		case "sources":
			for _, f := range p.named(f, "sources", ingress.MaxSourcesPerChannel) {
				r.Sources = append(r.Sources, p.source(f))
			}
		case "tracks":
			tracks = p.named(f, "tracks", lineup.MaxTracks)
		case "prefer":
			if prefer = f; p.scalar(f) {
				r.Prefer = f.Value
			}
		case "bridge":
			bridge = f
		case "encoders":
			r.Encoders = media.Encoders(p.word(f, []string{string(media.SharedEncoders), string(media.SeparateEncoders)}))
		case "blank":
			r.Blank = p.blank(f)
		case "hls":
			r.LowDelay = p.lowDelay(f)
		case "failback":
			r.Manual = p.word(f, []string{"auto", "manual"}) == "manual"
		default:
			p.unknown(f, "match", "period", "timing", "sources", "tracks", "prefer", "failback", "encoders", "bridge", "blank", "hls")
		}
	}
	if len(r.Prefer) > media.MaxName || r.Prefer != "" && len(r.Sources) > 0 && r.RelaysOf(r.Prefer) == nil {
		p.fail(prefer, "%.140q is not one of this entry's sources", r.Prefer)
	}
	for _, f := range tracks {
		r.Tracks = append(r.Tracks, p.track(f, r.Period))
	}
	if bridge.name != "" {
		r.Bridge = p.bridge(bridge, r.Entry)
	}
	if (item.Kind == yaml.MappingNode || item.Tag == "!!null") && !slices.ContainsFunc(fields, func(f field) bool { return f.name == "match" }) {
		p.fail(item, "an entry needs match, with a channel's path or a pattern such as news/*")
	}
	p.weigh(item, r.Entry)
	return r
}

// lowDelay reads the key hls.
func (p *parser) lowDelay(parent field) (low bool) {
	for _, f := range p.fields(parent) {
		if f.name == "delay" {
			low = p.word(f, []string{"whole", "low"}) == "low"
		} else {
			p.unknown(f, "delay")
		}
	}
	return low
}

// bridge reads one track's name, or a list of them.
func (p *parser) bridge(f field, e lineup.Entry) (tracks []string) {
	items := []field{f}
	if f.Kind != yaml.ScalarNode {
		items = p.items(f)
	}
	switch {
	case !e.HasPartner():
		p.fail(f, "a bridge comes from the standby, so list two sources or more under sources")
	case len(items) == 0 || len(items) > lineup.MaxTracks:
		p.fail(f, "list 1 to %d tracks, or leave the key out", lineup.MaxTracks)
	}
	for _, item := range items {
		if !p.scalar(item) {
			continue
		}
		switch _, listed := e.Track(item.Value); {
		case item.Value == "" || item.Value == catalog.Track || strings.Contains(item.Value, "\n"):
			p.fail(item, "%.140q is not a track of pictures or sound", item.Value)
		case !listed && len(e.Tracks) > 0:
			p.fail(item, "%.140q is not one of this entry's tracks", item.Value)
		}
		tracks = append(tracks, item.Value)
	}
	return tracks
}

// blank reads off, or a time or off for each of picture and sound.
func (p *parser) blank(parent field) (b lineup.Blank) {
	if parent.Kind == yaml.ScalarNode {
		if parent.Value != "off" {
			p.fail(parent, "%.140q is not off, or times such as {picture: 4s, sound: 10s}", parent.Value)
		}
		return lineup.Blank{Picture: lineup.Never, Sound: lineup.Never}
	}
	for _, f := range p.fields(parent) {
		switch f.name {
		case "picture":
			b.Picture = p.blankAfter(f)
		case "sound":
			b.Sound = p.blankAfter(f)
		default:
			p.unknown(f, "picture", "sound")
		}
	}
	return b
}

func (p *parser) blankAfter(f field) time.Duration {
	if !p.scalar(f) || f.Value == "off" {
		return lineup.Never
	}
	after, err := time.ParseDuration(f.Value)
	if err != nil || after < time.Second || after > time.Hour {
		p.fail(f, "%.140q is not off, or a time from 1s to 1h", f.Value)
	}
	return after
}

// weigh warns of an entry that works, but probably not as was meant.
func (p *parser) weigh(item field, e lineup.Entry) {
	if e.Period >= media.DefaultBudget {
		p.warn(item, "groups of %v are too long for the default latency budget of %v, so every viewer must ask for more", e.Period, media.DefaultBudget)
	}
	if e.HasPartner() && !slices.ContainsFunc(e.Sources, func(s lineup.Source) bool { return len(s.Relays) != 1 || s.Relays[0] != e.Sources[0].Relays[0] }) {
		p.warn(item, "losing %s would stop all of its sources, since they may enter nowhere else", e.Sources[0].Relays[0])
	}
}

func (p *parser) match(f field) (match pattern.Pattern) {
	if !p.scalar(f) {
		return match
	}
	match, err := pattern.Parse(f.Value)
	p.check(f, err)
	if path := media.CleanPath(f.Value); path == "" || len(path) > media.MaxPath {
		p.fail(f, `a channel's path has 1 to %d bytes; "**" matches every channel`, media.MaxPath)
	}
	p.doubt(f)
	return match
}

func (p *parser) period(f field) time.Duration {
	if !p.scalar(f) {
		return 0
	}
	period, err := time.ParseDuration(f.Value)
	switch {
	case err != nil || period < media.MinPeriod:
		p.fail(f, "%q is not a period, such as 2s or 2002ms", f.Value)
	case period > lineup.MaxPeriod:
		p.fail(f, "%v is over the limit of %v; declare a longer period at the source", period, lineup.MaxPeriod)
	}
	return period
}

// named returns the sources or tracks under a key.
func (p *parser) named(parent field, what string, most int) []field {
	fields := p.fields(parent)
	if len(fields) > most || len(fields) == 0 && (parent.Kind == yaml.MappingNode || parent.Tag == "!!null") {
		p.fail(parent, "list 1 to %d %s, or leave the key out", most, what)
	}
	for _, f := range fields {
		if f.name == "" || len(f.name) > media.MaxName {
			p.fail(f, "a name has 1 to %d bytes", media.MaxName)
		}
	}
	return fields
}

func (p *parser) source(f field) lineup.Source {
	before, relays := len(p.problems), []field{f}
	if f.Kind != yaml.ScalarNode || f.Tag == "!!null" {
		relays = p.items(f)
	}
	ingresses := p.relays(relays)
	if slices.ContainsFunc(ingresses, (*Relay).IsPool) {
		p.fail(f, "a pool takes no sources")
	}
	s := lineup.Source{Name: f.name, Relays: names(ingresses)}
	if len(s.Relays) == 0 && len(p.problems) == before {
		p.fail(f, "list the relays at which this source may enter, such as [lon1, lon2]")
	}
	return s
}

// track reads a track's keys, or the one word that stands for them: a kind or a codec.
func (p *parser) track(parent field, period time.Duration) lineup.Track {
	t, before := lineup.Track{Name: parent.name}, len(p.problems)
	var fields []field
	switch {
	case parent.Kind != yaml.ScalarNode || parent.Tag == "!!null":
		fields = p.fields(parent)
	case p.word(parent, slices.Concat(kindNames, codecNames)) == "":
	case lineup.KindOf(parent.Value) != 0:
		t.Codec = parent.Value
	default:
		t.Kind = kindOf(parent.Value)
	}
	for _, f := range fields {
		p.trackKey(&t, f)
	}
	if len(p.problems) > before {
		return t
	}
	if t.Kind = cmp.Or(t.Kind, lineup.KindOf(t.Codec)); t.Kind != lineup.Events {
		t.Period = cmp.Or(t.Period, period)
	}
	switch {
	case t.Name == catalog.Track:
		p.fail(parent, "the catalog is not listed, since it holds no media")
	case t.Kind == 0:
		p.fail(parent, "a track needs a kind (%s) or a codec", strings.Join(kindNames, ", "))
	case t.Codec != "" && t.Kind != lineup.KindOf(t.Codec):
		p.fail(parent, "%s is not a codec of %s", t.Codec, t.Kind)
	case t.Kind != lineup.Audio && (t.SampleRate > 0 || t.Channels > 0 || t.Role != ""):
		p.fail(parent, "sample-rate, channels and role are for audio")
	case !t.Continuous() && t.Frames > 0:
		p.fail(parent, "frames is for video and audio that never rest")
	case t.Kind == lineup.Events && t.Period > 0:
		p.fail(parent, "events have no period")
	case t.Frames > 0 && t.Period == 0:
		p.fail(parent, "frames needs a period, for the track or for its entry")
	}
	return t
}

var languagePattern = regexp.MustCompile(`^[a-z]{3}$`)

func (p *parser) trackKey(t *lineup.Track, f field) {
	switch f.name {
	case "kind":
		t.Kind = kindOf(p.word(f, kindNames))
	case "codec":
		t.Codec = p.word(f, codecNames)
	case "sample-rate":
		t.SampleRate = p.number(f, 8000, 384_000)
	case "channels":
		t.Channels = p.number(f, 1, 255)
	case "language":
		if t.Language = f.Value; p.scalar(f) && !languagePattern.MatchString(f.Value) {
			p.fail(f, "%q is not a language's three letters in ISO 639-2, such as eng or deu", f.Value)
		}
	case "role":
		t.Role = p.word(f, lineup.Roles)
	case "period":
		t.Period = p.period(f)
	case "frames":
		t.Frames = p.number(f, 1, media.MaxGroupFrames)
	case "rests":
		t.Rests = p.word(f, []string{"true", "false"}) == "true"
	case "timestamps":
		t.Untimed = p.word(f, []string{"none"}) == "none"
	default:
		p.unknown(f, "kind", "codec", "sample-rate", "channels", "language", "role", "period", "frames", "rests", "timestamps")
	}
}

var kindNames, codecNames = func() (kinds, codecs []string) {
	for _, k := range lineup.Kinds {
		kinds = append(kinds, k.String())
	}
	for _, c := range lineup.Codecs {
		codecs = append(codecs, c.Name)
	}
	return kinds, codecs
}()

func kindOf(name string) lineup.Kind {
	if i := slices.Index(kindNames, name); i >= 0 {
		return lineup.Kinds[i]
	}
	return 0
}

// word returns a value that is one of a few, or else "".
func (p *parser) word(f field, words []string) string {
	if !p.scalar(f) {
		return ""
	}
	if !slices.Contains(words, f.Value) {
		p.fail(f, "%q is not one of %s", f.Value, strings.Join(words, ", "))
		return ""
	}
	return f.Value
}

func (p *parser) number(f field, least, most int) int {
	n, err := strconv.Atoi(f.Value)
	if p.scalar(f) && (err != nil || n < least || n > most) {
		p.fail(f, "%q is not a whole number from %d to %d", f.Value, least, most)
	}
	return n
}
