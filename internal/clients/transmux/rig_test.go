package transmux

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/ffmpegtest"
	"github.com/hitless/hitless/internal/clients/grouping"
	"github.com/hitless/hitless/internal/format/elementary"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/mpegts"
	"github.com/hitless/hitless/internal/format/scte35"
)

const (
	second      = elementary.Rate
	groupLength = time.Second
	packetSize  = 188
	datagram    = 7 * packetSize

	videoPID, audioPID, mapPID = 0x100, 0x101, 0x1000

	picture = " -f lavfi -i testsrc2=s=160x90:r=25 "
	tone    = " -f lavfi -i sine=440:r=48000 "
	x264    = " -c:v libx264 -preset veryfast -threads 1 -pix_fmt yuv420p -sc_threshold 0 -g 25 -qp 10 "
	x265    = " -c:v libx265 -preset ultrafast -x265-params log-level=error:keyint=25:min-keyint=25:scenecut=0:open-gop=0:pools=none:qp=10 "
	// asTS makes six groups, numbered from 102.
	asTS  = " -t 6 -output_ts_offset 100.6 -f mpegts -"
	usual = picture + tone + x264 + "-c:a aac" + asTS
)

var encoded sync.Map

// encode returns what ffmpeg makes of some arguments. It must not be changed.
func encode(t testing.TB, args string) []byte {
	t.Helper()
	out, ok := encoded.Load(args)
	if !ok {
		out, _ = encoded.LoadOrStore(args, ffmpegtest.Output(t, args))
	}
	return out.([]byte)
}

// recording is an output that keeps the groups which would be published.
type recording struct {
	cutter    *grouping.Cutter
	tracks    map[string]*recorded
	withdrawn []uint32
	cues      []int64
	pages     []string
	subtitles []fmp4.Subtitle
	log       bytes.Buffer
	counts    Counts
}

type recorded struct {
	mp4    *fmp4.Track
	groups map[uint64][]fmp4.Sample
	seq    uint64
	open   []fmp4.Sample
}

func (r *recorded) Begin(seq uint64) error    { r.seq, r.open = seq, nil; return nil }
func (r *recorded) Write(s fmp4.Sample) error { r.open = append(r.open, s); return nil }
func (*recorded) Holding(fmp4.Sample)         {}
func (r *recorded) Finish() error             { r.groups[r.seq] = r.open; return nil }
func (r *recorded) Abort()                    { r.open = nil }
func (r *recorded) seqs() []uint64            { return slices.Sorted(maps.Keys(r.groups)) }

func (r *recording) Describe(name string, t *fmp4.Track) error {
	if r.tracks[name] == nil {
		r.tracks[name] = &recorded{groups: map[uint64][]fmp4.Sample{}}
		r.cutter.AddTrack(t, name, r.tracks[name])
	}
	r.tracks[name].mp4 = t
	return nil
}

func (r *recording) Withdraw(id uint32)                               { r.withdrawn = append(r.withdrawn, id) }
func (r *recording) ListSubtitles(names []string)                     { r.pages = names }
func (r *recording) Subtitle(s fmp4.Subtitle)                         { r.subtitles = append(r.subtitles, s) }
func (r *recording) ExpectCues() error                                { return nil }
func (r *recording) Cue(at, _ int64, _ scte35.Cue, _ []byte)          { r.cues = append(r.cues, at) }
func (r *recording) WriteAt(samples []fmp4.Sample, _ time.Time) error { return r.cutter.Write(samples) }
func (r *recording) End(bool) error                                   { return nil }
func (r *recording) names() string                                    { return strings.Join(slices.Sorted(maps.Keys(r.tracks)), " ") }

// record runs a feed to its end. Its frame rate counts as variable, so that only first-hand signs of loss drop a group.
func record(programme int, read func(*Feed) error) (*recording, error) {
	r := &recording{tracks: map[string]*recorded{}}
	log := slog.New(slog.NewTextHandler(&r.log, nil))
	r.cutter = grouping.New(groupLength, log)
	r.cutter.FrameRate = grouping.VariableRate
	f := newFeed(Config{Group: groupLength, Program: programme, Counts: &r.counts, Log: log}, r)
	return r, f.end(read(f))
}

func mustRecord(t *testing.T, read func(*Feed) error) *recording {
	t.Helper()
	r, err := record(0, read)
	if err != nil {
		t.Fatalf("%v\n%s", err, &r.log)
	}
	return r
}

func fromBytes(feed []byte) func(*Feed) error {
	return func(f *Feed) error {
		_, err := f.Write(feed)
		return err
	}
}

func fromDatagrams(datagrams [][]byte) func(*Feed) error {
	return func(f *Feed) (err error) {
		for _, d := range datagrams {
			err = f.Datagram(d)
		}
		return err
	}
}

func receive(t *testing.T, feed []byte) *recording {
	t.Helper()
	return mustRecord(t, fromBytes(feed))
}

// missing fails the test if a group differs from the one in whole, and returns those that the track lacks.
func (r *recorded) missing(t *testing.T, whole *recorded) (lacks []uint64) {
	t.Helper()
	alike := func(a, b fmp4.Sample) bool {
		return a.DTS == b.DTS && a.Offset == b.Offset && a.Duration == b.Duration && a.Key == b.Key && bytes.Equal(a.Data, b.Data)
	}
	if r == nil {
		t.Fatal("a track is missing")
	}
	for _, seq := range r.seqs() {
		if !slices.EqualFunc(r.groups[seq], whole.groups[seq], alike) {
			t.Errorf("group %d is wrong, with %d samples from %v, for %d", seq, len(r.groups[seq]), r.groups[seq][0].PTS(), len(whole.groups[seq]))
		}
	}
	return slices.DeleteFunc(whole.seqs(), func(seq uint64) bool { return r.groups[seq] != nil })
}

// equals fails the test unless r has just the groups of whole.
func (r *recording) equals(t *testing.T, whole *recording) {
	t.Helper()
	for name, want := range whole.tracks {
		if lacks := r.tracks[name].missing(t, want); len(lacks) > 0 || len(want.groups) < 4 {
			t.Errorf("%s lacks %v of %v\n%s", name, lacks, want.seqs(), &r.log)
		}
	}
}

// movie returns the track's groups as an MP4.
func (r *recorded) movie(t *testing.T) []byte {
	t.Helper()
	movie, err := fmp4.Init(r.mp4)
	for _, seq := range r.seqs() {
		fragment, fail := fmp4.Fragment(1, r.groups[seq]...)
		movie, err = append(movie, fragment...), cmp.Or(err, fail)
	}
	if err != nil {
		t.Fatal(err)
	}
	return movie
}

// unit is a PES packet to be written, or a section if its PID's stream has those.
type unit struct {
	pid int
	elementary.Stamp
	data    []byte
	section bool
	bound   bool // its header states its length, as sound's always does
}

// unpack returns the PES packets of a feed, in the order in which they begin.
func unpack(t testing.TB, feed []byte) []unit {
	t.Helper()
	var u unpacker
	if err := mpegts.NewDemuxer(0, &u).Write(feed); err != nil {
		t.Fatal(err)
	}
	return u.units
}

type unpacker struct{ units []unit }

type unpacked struct {
	*unpacker
	pid, latest int
}

func (u *unpacker) Streams(streams []mpegts.Stream) (map[int]mpegts.Sink, error) {
	sinks := map[int]mpegts.Sink{}
	for _, s := range streams {
		sinks[s.PID] = &unpacked{unpacker: u, pid: s.PID}
	}
	return sinks, nil
}
func (*unpacker) Section(int, []byte) {}
func (*unpacker) Loss()               {}
func (*unpacker) Scrambled(int)       {}
func (*unpacker) Gap(bool)            {}
func (*unpacker) End()                {}

func (u *unpacked) Start(s elementary.Stamp) {
	u.latest, u.units = len(u.units), append(u.units, unit{pid: u.pid, Stamp: s, bound: u.pid != videoPID})
}
func (u *unpacked) Data(b []byte) { u.units[u.latest].data = append(u.units[u.latest].data, b...) }

// entry is a stream in a programme's map.
func entry(kind byte, pid int, descriptors string) string {
	return string([]byte{kind, 0xe0 | byte(pid>>8), byte(pid), 0xf0, byte(len(descriptors))}) + descriptors
}

var usualMap = entry(0x1b, videoPID, "") + entry(0x0f, audioPID, "")

func sealed(pid int, table byte, body string) unit {
	s := append([]byte{table, 0xb0 | byte((len(body)+4)>>8), byte(len(body) + 4)}, body...)
	return unit{pid: pid, section: true, data: binary.BigEndian.AppendUint32(s, mpegts.CRC(s))}
}

// tables returns those of one programme. Their version is always the same.
func tables(entries string) []unit {
	return []unit{sealed(0, 0, "\x00\x01\xc1\x00\x00"+"\x00\x01\xf0\x00"), sealed(mapPID, 2, "\x00\x01\xc1\x00\x00\xe1\x00\xf0\x00"+entries)}
}

// pack writes units as MPEG-TS. No marker bit of a timestamp is set, since those mean nothing.
func pack(units ...[]unit) (feed []byte) {
	counters := map[int]byte{}
	for _, u := range slices.Concat(units...) {
		first := byte(0x40)
		for part := range slices.Chunk(u.payload(), packetSize-4) {
			feed = append(feed, 0x47, first|byte(u.pid>>8), byte(u.pid), 0x10|counters[u.pid]&0xf)
			if spare := packetSize - 4 - len(part); spare > 0 {
				feed[len(feed)-1] |= 0x20
				feed = append(feed, slices.Concat([]byte{byte(spare - 1), 0}, bytes.Repeat([]byte{0xff}, spare))[:spare]...)
			}
			feed, first = append(feed, part...), 0
			counters[u.pid]++
		}
	}
	return feed
}

func (u unit) payload() []byte {
	if u.section {
		return append([]byte{0}, u.data...)
	}
	header := []byte{0, 0, 1, 0xe0, 0, 0, 0x80, 0, 0}
	if u.pid == audioPID {
		header[3] = 0xc0
	}
	if u.Valid {
		header[7], header[8] = 0xc0, 10
		for _, t := range []int64{u.PTS, u.DTS} {
			header = append(header, byte(t>>29&14), byte(t>>22), byte(t>>14&254), byte(t>>7), byte(t<<1))
		}
	}
	if u.bound {
		binary.BigEndian.PutUint16(header[4:], uint16(len(header)-6+len(u.data)))
	}
	return append(header, u.data...)
}

// only returns the units of one PID, and moves them to another.
func only(units []unit, pid, to int) (out []unit) {
	for _, u := range units {
		if u.pid == pid {
			u.pid = to
			out = append(out, u)
		}
	}
	return out
}

// between returns the units that are decoded in a span of seconds.
func between(units []unit, from, to float64) []unit {
	return slices.DeleteFunc(slices.Clone(units), func(u unit) bool { return float64(u.DTS) < from*second || float64(u.DTS) >= to*second })
}

func shifted(units []unit, ticks int64) []unit {
	units = slices.Clone(units)
	for i := range units {
		units[i].PTS, units[i].DTS = units[i].PTS+ticks, units[i].DTS+ticks
	}
	return units
}

func interleave(streams ...[]unit) []unit {
	return slices.SortedStableFunc(slices.Values(slices.Concat(streams...)), func(a, b unit) int { return cmp.Compare(a.DTS, b.DTS) })
}

// recut returns a stream's bytes in packets of some size. As MPEG-TS has it, each bears the times of the first unit that begins in it.
func recut(units []unit, size int) (out []unit) {
	var data []byte
	for _, u := range units {
		for len(out) <= (len(data)+len(u.data)-1)/size {
			out = append(out, unit{pid: u.pid, bound: true, Stamp: elementary.Stamp{DTS: u.DTS}})
		}
		// A picture begins with the last byte of its start code.
		if first := &out[(len(data)+len(u.data)-len(bytes.TrimLeft(u.data, "\x00")))/size]; !first.Valid {
			first.Stamp = u.Stamp
		}
		data = append(data, u.data...)
	}
	for i := range out {
		out[i].data = data[i*size : min((i+1)*size, len(data))]
	}
	return out
}

func pidOf(packet []byte) int { return int(packet[1]&0x1f)<<8 | int(packet[2]) }

// inRTP returns a feed's datagrams, each with a header whose every field has a sync byte in it at some time.
func inRTP(feed []byte, size int) (datagrams [][]byte) {
	for part := range slices.Chunk(feed, size) {
		header := binary.BigEndian.AppendUint16([]byte{0x80, 33}, uint16(0x46f0+len(datagrams)))
		datagrams = append(datagrams, slices.Concat(header, []byte{0x47, 0, 0, 0x47, 0x12, 0x47, 0xab, 0xcd}, part))
	}
	return datagrams
}
