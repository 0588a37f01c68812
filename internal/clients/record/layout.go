package record

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/clients/record/store"
	"github.com/hitless/hitless/internal/format/media"
)

// The stored format. No object but a reckoning ever changes, and names say all that a playlist needs, so there is no index to tear.
//
//	format                                  formatLine
//	store.id                                random text, by which a recorder knows its store from another
//	CHANNEL/runs/INDEX[.copy]               a run, in JSON
//	CHANNEL/reckoning                       the time by which --keep goes, in RFC 3339; see reckon
//	CHANNEL/PAGE/TRACK/NUMBER_COPY.m4s      a group's frames, end to end; see group
//	CHANNEL/PAGE/TRACK/NUMBER.bid           when a recorder got a copy that it did not save; see yield
//	CHANNEL/PAGE/TRACK/SUM.json             the catalog's rendition for some of those
//	CHANNEL/PAGE/scte35/DATE_SUM            a cue's section; DATE is its splice, in Unix µs
//
// PAGE is NUMBER divided by pageSize, and SUM is the CRC-32C of the content. testdata has samples, which every later build must open.
const (
	formatKey  = "format"
	formatLine = "hitless recording 1\n"
	idKey      = "store.id" // no channel's folder has a dot
	copySuffix = ".copy"
	runsFolder = "runs"
	pageSize   = 128

	reckoningName, bidSuffix = "reckoning", ".bid"

	groupSuffix, headerSuffix    = ".m4s", ".json"
	slateMark, lateMark, cutMark = "_slate", "_late", "_cut"
	longestName                  = 255
)

// adopt marks a store as a recording, or checks that it is one that this build reads.
func adopt(ctx context.Context, s store.Store) error {
	line, err := s.Get(ctx, formatKey)
	if err == nil && string(line) != formatLine {
		return fmt.Errorf("its file %q says %.40q, and this build reads only %q", formatKey, line, formatLine)
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// A sweep could take somebody's folders for its own.
	items, err := s.List(ctx, "")
	if err != nil {
		return err
	}
	foreign := slices.IndexFunc(items, func(i store.Item) bool { return i.Folder && i.Name != "lost+found" && i.Name[0] != '.' })
	if foreign >= 0 && !slices.ContainsFunc(items, func(i store.Item) bool { return i.Name == formatKey }) {
		return fmt.Errorf("it is no recording, and has the folder %q; give a new or empty place", items[foreign].Name)
	}
	// The second must fail, or two recorders could not agree on runs.
	for range 2 {
		if err = s.Create(ctx, formatKey, []byte(formatLine)); errors.Is(err, fs.ErrExist) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return errors.Join(errors.New("the server ignores If-None-Match, which a recording needs"), s.Remove(ctx, "", []store.Item{{Name: formatKey}}))
}

// identify returns a recording's id, which it gives one that has none.
func identify(ctx context.Context, s store.Store) ([]byte, error) {
	id, err := s.Get(ctx, idKey)
	if fresh := []byte(rand.Text() + "\n"); errors.Is(err, store.ErrDamaged) {
		return fresh, s.Put(ctx, idKey, fresh)
	} else if errors.Is(err, fs.ErrNotExist) {
		if err = s.Create(ctx, idKey, fresh); err == nil || errors.Is(err, fs.ErrExist) {
			return s.Get(ctx, idKey)
		}
	} else if len(id) < len(fresh) { // another recorder may write it whole again
		id = append(id, make([]byte, len(fresh)-len(id))...)
	}
	return id, err
}

// escape makes a channel's or a track's name safe as one element of a key. Any other byte than a letter, a digit, - or _ becomes =XX.
func escape(name string) string {
	var b []byte
	for _, c := range []byte(name) {
		if 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9' || c == '-' || c == '_' {
			b = append(b, c)
		} else {
			b = fmt.Appendf(b, "=%02X", c)
		}
	}
	return string(b)
}

func unescape(element string) (string, bool) {
	name, err := strconv.Unquote(`"` + strings.ReplaceAll(element, "=", `\x`) + `"`)
	return name, err == nil && escape(name) == element
}

func pageKey(channel string, number media.Seq, within ...string) string {
	return path.Join(escape(channel), strconv.FormatUint(uint64(number/pageSize), 10), path.Join(within...))
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func sumOf(data []byte) string { return fmt.Sprintf("%08x", crc32.Checksum(data, castagnoli)) }

// group is what a stored group's name says. Two recorders give the same bytes the same name.
type group struct {
	number                 media.Seq
	start, duration, delay time.Duration // see hls.Times; in µs
	size                   int64
	header, sum            string
	slate                  bool
	late                   bool // playlists may have listed a gap for it
	cut                    bool // see handOver
}

func (g group) copyName() string {
	name := fmt.Sprintf("%d_%d_%d_%d_%s_%s", g.start.Microseconds(), g.duration.Microseconds(), g.delay.Microseconds(), g.size, g.header, g.sum)
	if g.slate {
		name += slateMark
	}
	if g.cut {
		name += cutMark
	}
	if g.late {
		name += lateMark
	}
	return name
}

func groupName(number media.Seq, copyName string) string {
	return fmt.Sprintf("%d_%s%s", number, copyName, groupSuffix)
}

func parseGroup(name string) (g group, ok bool) {
	rest, ok := strings.CutSuffix(name, groupSuffix)
	rest, late := strings.CutSuffix(rest, lateMark)
	rest, cut := strings.CutSuffix(rest, cutMark)
	rest, slate := strings.CutSuffix(rest, slateMark)
	var fields [7]string
	for i := range len(fields) - 1 {
		fields[i], rest, _ = strings.Cut(rest, "_")
	}
	fields[6] = rest
	n := func(i int) int64 { // only as groupName writes it
		v, _ := strconv.ParseInt(fields[i], 10, 64)
		ok = ok && string(strconv.AppendInt(make([]byte, 0, 20), v, 10)) == fields[i] && (v >= 0 || i == 3)
		return v
	}
	us := func(i int) time.Duration { return time.Duration(n(i)) * time.Microsecond }
	g = group{media.Seq(n(0)), us(1), us(2), us(3), n(4), fields[5], fields[6], slate, late, cut}
	return g, ok && isSum(g.header) && isSum(g.sum)
}

func isSum(text string) bool { return len(text) == 8 && strings.Trim(text, "0123456789abcdef") == "" }

func cueName(date time.Time, section []byte) string {
	return fmt.Sprintf("%d_%s", date.UnixMicro(), sumOf(section))
}

func (c *channel) putDate(ctx context.Context, key string, date time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, attemptLimit)
	defer cancel()
	return c.Store.Put(ctx, key, date.UTC().AppendFormat(nil, time.RFC3339Nano))
}

// getDate returns the zero one for an object that is missing or damaged.
func (c *channel) getDate(ctx context.Context, key string) (time.Time, error) {
	text, err := c.Store.Get(ctx, key)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, store.ErrDamaged) {
		err = nil
	}
	date, _ := time.Parse(time.RFC3339Nano, string(text))
	return date, err
}
