package mpegts

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/text/language"

	"github.com/hitless/hitless/internal/format/elementary"
	"github.com/hitless/hitless/internal/format/fmp4"
)

// Kind is what a stream holds.
type Kind int

// The kinds of stream.
const (
	Data Kind = iota // or anything else
	Video
	Audio
	Cues // SCTE-35
	Subtitles
	Private // of no stated kind, which is how ffmpeg passes on SCTE-35
)

// Stream is an entry of a programme's map.
type Stream struct {
	PID      int
	Kind     Kind
	Codec    elementary.Codec // 0 if it is none of those
	Name     string           // of its codec or its type, for people
	Language string           // as in ISO 639-2/T, or ""
	Role     string           // as in fmp4.Track
	Config   string           // for elementary.Audio's Configure, if it needs that
	pages    string           // the body of a teletext descriptor
}

func (s Stream) String() string {
	return strings.Join(strings.Fields(fmt.Sprintf("PID %d %s %s %s", s.PID, s.Name, s.Language, s.Role)), " ")
}

// Page is a page of subtitles in a stream of teletext.
type Page struct {
	Number         int // as it is written, read as hexadecimal
	Language, Role string
}

// Pages returns those that the stream lists.
func (s Stream) Pages() (pages []Page) {
	const subtitles, forHardOfHearing, magazines = 2, 5, 8
	for d := s.pages; len(d) >= 5; d = d[5:] {
		p := Page{Number: cmp.Or(int(d[3]&7), magazines)<<8 | int(d[4]), Language: Language(d[:3])}
		switch d[3] >> 3 {
		case subtitles:
		case forHardOfHearing:
			p.Role = fmp4.HearingImpaired
		default:
			continue
		}
		pages = append(pages, p)
	}
	return pages
}

// The tags of descriptors (ITU-T H.222.0, 2.6; ETSI EN 300 468, 6.1; ATSC A/52, annex A).
const (
	registrationTag, languageTag, teletextTag, subtitlingTag = 0x05, 0x0a, 0x56, 0x59
	ac3Tag, eac3Tag, dtsTag, extensionTag, atscAC3Tag        = 0x6a, 0x7a, 0x7b, 0x7f, 0x81
	supplementaryAudio, ac4Extension, opusExtension          = 0x06, 0x15, 0x80
)

const privateType = 0x06

func video(c elementary.Codec) Stream { return Stream{Kind: Video, Codec: c, Name: c.String()} }
func audio(c elementary.Codec) Stream { return Stream{Kind: Audio, Codec: c, Name: c.String()} }

var streamTypes = map[byte]Stream{
	0x01: {Kind: Video, Name: "MPEG-1 video"}, 0x02: {Kind: Video, Name: "MPEG-2 video"}, 0x10: {Kind: Video, Name: "MPEG-4 part 2 video"},
	0x21: {Kind: Video, Name: "JPEG 2000"}, 0x32: {Kind: Video, Name: "JPEG XS"}, 0x33: {Kind: Video, Name: "H.266"}, 0xea: {Kind: Video, Name: "VC-1"},
	0x1b: video(elementary.H264), 0x24: video(elementary.H265),
	0x03: audio(elementary.MPEGAudio), 0x04: audio(elementary.MPEGAudio), 0x0f: audio(elementary.AAC), 0x11: audio(elementary.LATM),
	0x81: audio(elementary.AC3), 0x87: audio(elementary.EAC3), 0x2d: {Kind: Audio, Name: "MPEG-H audio"},
	0x15: {Name: "timed metadata"}, 0x86: {Kind: Cues, Name: "SCTE-35"},
}

// privateTypes are known by a descriptor's tag, and what that begins with.
var privateTypes = []struct {
	tag    byte
	begins string
	Stream
}{
	{ac3Tag, "", audio(elementary.AC3)}, {registrationTag, "AC-3", audio(elementary.AC3)},
	{eac3Tag, "", audio(elementary.EAC3)}, {registrationTag, "EAC3", audio(elementary.EAC3)},
	{registrationTag, "Opus", audio(elementary.Opus)},
	{registrationTag, "BSSD", Stream{Kind: Audio, Name: "SMPTE 302M audio"}}, {dtsTag, "", Stream{Kind: Audio, Name: "DTS"}},
	{extensionTag, string(rune(ac4Extension)), Stream{Kind: Audio, Name: "AC-4"}},
	{registrationTag, "AV01", Stream{Kind: Video, Name: "AV1"}}, {registrationTag, "KLVA", Stream{Name: "KLV metadata"}},
	{teletextTag, "", Stream{Kind: Subtitles, Name: "teletext"}}, {subtitlingTag, "", Stream{Kind: Subtitles, Name: "DVB subtitles"}},
}

// parseMap returns the streams in the body of a programme's map, in its order.
func parseMap(body []byte) (streams []Stream) {
	if len(body) < 4 {
		return nil
	}
	for _, body = cutLoop(body[2:]); len(body) >= 5; {
		kind, pid := body[0], readPID(body[1:])
		var list []byte
		list, body = cutLoop(body[3:])
		if pid != tablePID && pid != paddingPID && !slices.ContainsFunc(streams, func(s Stream) bool { return s.PID == pid }) {
			streams = append(streams, parseStream(pid, kind, list))
		}
	}
	return streams
}

func parseStream(pid int, kind byte, list []byte) Stream {
	s, known := streamTypes[kind]
	for _, p := range privateTypes {
		if !known && descriptor(list, p.tag, []byte(p.begins)...) != nil {
			s, known = p.Stream, true
		}
	}
	if s.PID = pid; !known {
		if s.Name = fmt.Sprintf("type %#02x", kind); kind == privateType {
			s.Kind, s.Name = Private, "private data"
		}
	}
	for _, tag := range []byte{teletextTag, subtitlingTag, languageTag} {
		if d := descriptor(list, tag); len(d) >= 3 && s.Kind != Video {
			s.Language = Language(string(d[:3]))
		}
	}
	if s.Kind == Subtitles {
		s.pages = string(descriptor(list, teletextTag))
	}
	if s.Kind == Audio {
		s.readRole(list)
	}
	if d := descriptor(list, extensionTag, opusExtension); s.Codec == elementary.Opus {
		if len(d) > 0 {
			s.Config = elementary.OpusHeader(cmp.Or(d[0], 2)) // 0 is dual mono
		}
		if s.Config == "" {
			s.Codec, s.Name = 0, "Opus in a layout of its own"
		}
	}
	return s
}

// readRole goes through the several ways of marking a sound track. A later one overrides.
func (s *Stream) readRole(list []byte) {
	roles := map[byte]string{2: fmp4.AudioDescription, 3: fmp4.HearingImpaired, 5: fmp4.Commentary} // AC-3's types of service
	if s.Language == "qad" || s.Language == "nar" {                                                 // broadcasters' own codes for a description
		s.Role = fmp4.AudioDescription
	}
	mark := func(role string) {
		if role != "" {
			s.Role = role
		}
	}
	if d := descriptor(list, atscAC3Tag); len(d) > 2 {
		mark(roles[d[2]>>5])
	}
	for _, tag := range []byte{ac3Tag, eac3Tag} {
		if d := descriptor(list, tag); len(d) > 1 && d[0]&0x80 != 0 {
			mark(roles[d[1]>>3&7])
		}
	}
	if d := descriptor(list, languageTag); len(d) > 3 {
		mark(map[byte]string{2: fmp4.HearingImpaired, 3: fmp4.AudioDescription}[d[3]])
	}
	if d := descriptor(list, extensionTag, supplementaryAudio); len(d) > 0 {
		mark(map[byte]string{1: fmp4.AudioDescription, 2: fmp4.HearingImpaired, 3: fmp4.AudioDescription}[d[0]>>2&0x1f])
		if len(d) > 3 && d[0]&1 != 0 {
			s.Language = Language(string(d[1:4]))
		}
	}
}

// Language returns the one code of ISO 639-2/T for a language that has several, such as "ger" and "deu", and "" for none.
func Language(code string) string {
	name := strings.ToLower(code)
	if len(name) != 3 || name == "und" || strings.Trim(name, "abcdefghijklmnopqrstuvwxyz") != "" {
		return ""
	}
	if tag, err := language.Legacy.Parse(name); err == nil {
		if base, sure := tag.Base(); sure == language.Exact {
			return base.ISO3()
		}
	}
	return name
}
