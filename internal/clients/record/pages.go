package record

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hitless/hitless/internal/clients/record/store"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/scte35"
	"github.com/hitless/hitless/internal/session/hls"
)

// A page has each track's groups in order, and the copies of one in order of preference.
type page map[string][]listed

// listed is a group with its copyName.
type listed struct {
	group
	track, copy string
	saved       time.Time // by the store's clock
	damaged     bool
	settled     bool // it may be listed before its page is read again
}

// all yields them by track.
func (p page) all(yield func(*listed) bool) {
	for _, track := range slices.Sorted(maps.Keys(p)) {
		for i := range p[track] {
			if !yield(&p[track][i]) {
				return
			}
		}
	}
}

// keepChoices puts first each copy that an earlier reading had settled on, since a store may date a slow upload by its start.
func (p page) keepChoices(before page) {
	for track, groups := range p {
		for first, i := 0, 1; i < len(groups); i++ {
			if groups[i].number != groups[first].number {
				first = i
			} else if j := slices.IndexFunc(before[track], func(g listed) bool { return g.number == groups[i].number }); j >= 0 {
				if had := before[track][j]; had.settled && had.copy == groups[i].copy {
					groups[first], groups[i] = groups[i], groups[first]
				}
			}
		}
	}
}

// list is the store's, but a folder that is damaged is empty.
func (c *channel) list(ctx context.Context, folder string) ([]store.Item, error) {
	items, err := c.Store.List(ctx, folder)
	if errors.Is(err, store.ErrDamaged) {
		c.noteDamage(folder)
		return items, nil
	}
	return items, err
}

// pages returns the numbers of those that the store has.
func (c *channel) pages(ctx context.Context) ([]int, error) {
	items, err := c.Store.List(ctx, escape(c.name))
	return numbered(items, ""), err
}

// newest returns the group with the highest number, or the zero one.
func (c *channel) newest(ctx context.Context) (listed, error) {
	pages, err := c.pages(ctx)
	if err != nil {
		return listed{}, err
	}
	return c.newestOf(ctx, pages)
}

func (c *channel) newestOf(ctx context.Context, pages []int) (newest listed, _ error) {
	for _, number := range slices.Backward(pages) {
		p, err := c.readPage(ctx, media.Seq(number)*pageSize)
		for g := range p.all {
			if g.number >= newest.number {
				newest = *g
			}
		}
		if err != nil || newest.size > 0 {
			return newest, err
		}
	}
	return newest, nil
}

// readPage reads the one that a number is in.
func (c *channel) readPage(ctx context.Context, number media.Seq) (page, error) {
	items, err := c.list(ctx, pageKey(c.name, number))
	if err != nil {
		return nil, err
	}
	tracks, reads := make([][]listed, len(items)), errgroup.Group{}
	reads.SetLimit(3)
	for i, item := range items {
		if name, ok := unescape(item.Name); ok && item.Folder && name != catalog.CueTrack {
			reads.Go(func() (err error) { tracks[i], err = c.readTrack(ctx, number, name); return err })
		}
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	p := page{}
	for _, groups := range tracks {
		if len(groups) > 0 {
			p[groups[0].track] = groups
		}
	}
	return p, nil
}

func (c *channel) readTrack(ctx context.Context, number media.Seq, track string) ([]listed, error) {
	folder := pageKey(c.name, number, escape(track))
	items, err := c.list(ctx, folder)
	groups, now := make([]listed, 0, len(items)), c.Store.Now()
	for _, item := range items {
		if g, ok := parseGroup(item.Name); ok && g.number/pageSize == number/pageSize {
			_, rest, _ := strings.Cut(item.Name, "_")
			damaged := c.isDamaged(ctx, folder+"/"+item.Name, g, item.Size)
			groups = append(groups, listed{g, track, strings.TrimSuffix(rest, groupSuffix), item.Saved, damaged, now.Sub(item.Saved) >= groupWait-fresh})
		}
	}
	slices.SortFunc(groups, func(a, b listed) int {
		return cmp.Or(cmp.Compare(a.number, b.number), a.saved.Compare(b.saved), cmp.Compare(a.copy, b.copy))
	})
	// Of the copies that were saved before any could be listed, the best has most of the programme. No later one replaces it.
	for rest := groups; len(rest) > 0; {
		rivals := 1
		for rivals < len(rest) && rest[rivals].number == rest[0].number && rest[rivals].saved.Sub(rest[0].saved) < groupWait-fresh {
			rivals++
		}
		slices.SortStableFunc(rest[:rivals], byProgramme)
		for first := rest[0].number; len(rest) > 0 && rest[0].number == first; {
			rest = rest[1:]
		}
	}
	return groups, err
}

// byProgramme puts first the copy that has more of it.
func byProgramme(a, b listed) int {
	const alike = 250 * time.Millisecond
	rank := map[bool]int{true: 1}
	return cmp.Or(rank[a.slate]-rank[b.slate], cmp.Compare(b.duration.Round(alike), a.duration.Round(alike)))
}

// isDamaged reads a group again a minute after it was found to be, since it may have been restored.
func (c *channel) isDamaged(ctx context.Context, key string, g group, size int64) bool {
	if size != g.size {
		c.noteDamage(key)
		return true
	}
	found, damaged := c.damaged.Load(key)
	if damaged && time.Since(found.(time.Time)) > time.Minute {
		if _, err := c.checked(ctx, key, g.sum); err == nil {
			c.damaged.Delete(key)
			return false
		}
	}
	return damaged
}

// noteDamage counts each file once, and reports whether this is the first that is known of it.
func (c *channel) noteDamage(key string) bool {
	_, known := c.damaged.Swap(key, time.Now())
	if !known {
		c.counts.damaged.Inc()
		c.warn("a stored file is damaged", "key", key)
	}
	return !known
}

// checked is Get, but what can't be read or has the wrong sum does not exist.
func (c *channel) checked(ctx context.Context, key, sum string) ([]byte, error) {
	data, err := c.Store.GetListed(ctx, key)
	if errors.Is(err, store.ErrDamaged) || err == nil && sumOf(data) != sum {
		if c.noteDamage(key) {
			c.cache.forget(path.Dir(path.Dir(key)))
		}
		return nil, fs.ErrNotExist
	}
	return data, err
}

// A rendition is a stored header, with what tracks are matched by.
type rendition struct {
	catalog.Rendition
	label  catalog.Label
	family string
}

func (r *rendition) isSound() bool { return r.SampleRate > 0 }

func (r *rendition) kind() hls.Kinds {
	if r.isSound() {
		return hls.Sound
	}
	return hls.Pictures
}

// header returns a group's, or nil if that is lost.
func (c *channel) header(ctx context.Context, g *listed) (*rendition, error) {
	key := pageKey(c.name, g.number, escape(g.track), g.header+headerSuffix)
	r, err := cached(ctx, c.Recorder, key, time.Hour, func(ctx context.Context, _ *rendition) (*rendition, int, error) {
		text, err := c.checked(ctx, key, g.header)
		if err != nil {
			return nil, 0, err
		}
		r := new(rendition)
		err = json.Unmarshal(text, &r.Rendition)
		r.label, r.family = r.Label(), hls.Family(r.Rendition)
		return r, len(text), err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return r, err
}

type cue struct {
	scte35.Cue
	date    time.Duration // in Unix time
	section []byte        // nil if it is lost
}

// readCues reads those of the page that a number is in, by their names. It keeps the ones that it has read before.
func (c *channel) readCues(ctx context.Context, number media.Seq, before map[string]*cue) (_ map[string]*cue, size int, err error) {
	folder := pageKey(c.name, number, catalog.CueTrack)
	items, err := c.list(ctx, folder)
	if err != nil {
		return before, 0, err
	}
	cues, reads := map[string]*cue{}, errgroup.Group{}
	reads.SetLimit(8)
	for _, item := range items {
		size += 512 + int(max(item.Size, 0))
		if had := before[item.Name]; had != nil && had.section != nil {
			cues[item.Name] = had
			continue
		}
		digits, sum, _ := strings.Cut(item.Name, "_")
		us, _ := strconv.ParseInt(digits, 10, 64)
		next := &cue{date: time.Duration(us) * time.Microsecond}
		cues[item.Name] = next
		reads.Go(func() error {
			section, err := c.checked(ctx, path.Join(folder, item.Name), sum)
			if parsed, unreadable := scte35.Parse(section); unreadable == nil {
				next.Cue, next.section = parsed, section
			} else if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		})
	}
	return cues, size, reads.Wait()
}

// readPages returns what read gives for each of a view's pages. kind names that in the cache.
func readPages[T any](ctx context.Context, v *view, kind string, read func(context.Context, media.Seq, T) (T, int, error)) ([]T, error) {
	const atOnce, settledLifetime = 16, time.Minute
	pages := make([]T, v.to/pageSize-v.lowest/pageSize+1)
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(atOnce)
	settled := v.asOf.Add(-retryFor)
	for i := range pages {
		first, lifetime := (v.lowest/pageSize+media.Seq(i))*pageSize, fresh
		if v.known.dateOf(first + pageSize).Before(settled) {
			lifetime = settledLifetime
		}
		reads.Go(func() (err error) {
			pages[i], err = look(ctx, v, pageKey(v.name, first, kind), lifetime, func(ctx context.Context, before T) (T, int, error) { return read(ctx, first, before) })
			return err
		})
	}
	return pages, reads.Wait()
}
