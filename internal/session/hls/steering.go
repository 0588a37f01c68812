package hls

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/transport"
)

// maxOthers is enough for a rolling upgrade that meets a crash. Each lengthens the index by two copies of it.
const maxOthers = 2

// Steering gives a player that talks straight to this relay others to move to, as the pathways
// of HLS content steering. The zero value gives none.
type Steering struct {
	Address string // this relay's public HOST:PORT
	Plain   bool   // relays take http://
	Refer   func(newcomer bool) (lite.Referral, bool)
}

// folders returns links.folders for an index. A player that came by any other name has a cache or a balancer, which it should not leave.
func (s Steering) folders(r *http.Request) string {
	direct := strings.EqualFold(r.Host, s.Address) || strings.EqualFold(r.Host+":443", s.Address)
	// ffmpeg would open every pathway as a programme of its own, and move to none.
	if s.Refer == nil || !direct || isFFmpeg(r) {
		return ""
	}
	referral, _ := s.Refer(false)
	// Shaka tells pathways apart only by whole URLs.
	folder := url.URL{Scheme: "https", Host: r.Host, Path: path.Dir(r.URL.Path) + "/"}
	if s.Plain && r.TLS == nil {
		folder.Scheme = "http"
	}
	folders := []string{folder.String()}
	for _, n := range referral.Near {
		if n.Public && n.RoomOnTCP && len(folders) <= maxOthers {
			folder.Host = n.Address
			folders = append(folders, folder.String())
		}
	}
	if len(folders) == 1 {
		return ""
	}
	return strings.Join(folders, " ")
}

// lookEvery is how often a request that waits asks whether the relay is alone.
const lookEvery = 200 * time.Millisecond

var errAlone = errors.New("this relay is cut off from the sources and from its neighbours; try another")

// newlyAlone reports whether the relay has just lost a channel and all its neighbours, which a steered player may yet reach.
// If they have died instead, the player comes back and is listed gaps.
func (h *Handler) newlyAlone(channel string) bool {
	const timeToLeave = 8 * time.Second
	if !h.cutOff(channel) || h.Steering.Refer == nil || h.table.edge.Sourced(channel) {
		return false
	}
	if _, anyNear := h.Steering.Refer(false); anyNear {
		return false
	}
	h.table.mu.Lock()
	defer h.table.mu.Unlock()
	return h.table.channels[channel].anyTrack(func(t *track) bool { return t.condition != contract.Ended && time.Since(t.came) < t.period+timeToLeave })
}

// steer sends a steered player's reload away from a relay that is newly alone, and holds it while a whole segment is due. A player that
// just missed one would ask again only after the next, and have too little in hand to leave a relay that fails meanwhile.
func (h *Handler) steer(b bound, n name, l links) error {
	if l.waits == "" {
		return nil
	}
	e := h.table.find(n.channel)
	var had *segment
	answerable := func() bool {
		t := e.track(n.track)
		if t == nil || t.empty() || t.stopped() || !t.newest().own() || t.catchingUp(b, time.Now()) { // which has a wait of its own
			return true
		}
		if had == nil && time.Since(transport.ServedSince(b.request)) < t.period*3/4 {
			return true // it has just come from another relay, and needs the earlier segments now
		}
		had = cmp.Or(had, t.newest())
		return had != t.newest() || time.Since(had.finished()) < t.period
	}
	for b, held := b.within(longestBlock), e != nil && !l.low && !b.hurried; l.waits != never || !h.newlyAlone(n.channel); {
		if !held {
			return nil
		}
		e.read(b.within(lookEvery), answerable, func() { held = !answerable() && !b.passed() })
	}
	return errAlone
}

// awaitHinted waits for the group of a first part, unless the relay is newly alone. Shaka would wait here for the gap,
// take that part for played, and go on with a neighbour's second.
func (h *Handler) awaitHinted(b bound, n name) error {
	e := h.table.find(n.channel)
	for e != nil && !b.passed() {
		var due time.Time
		gap := false
		e.read(b, func() bool { return true }, func() {
			if t := e.track(n.track); t != nil && !t.empty() && !t.stopped() && n.number == t.newest().number+1 && t.overdue(time.Now()) < gapWait {
				due = t.newest().finished().Add(t.period)
			} else {
				gap = t != nil && t.listsGap(n)
			}
		})
		if (gap || !due.IsZero()) && h.newlyAlone(n.channel) {
			return errAlone
		}
		if due.IsZero() {
			break
		}
		moved := func() bool { t := e.track(n.track); return t == nil || t.empty() || n.number != t.newest().number+1 }
		e.read(b.within(max(time.Until(due), 0)+lookEvery), moved, func() {})
	}
	return nil
}

// pathway is one relay's copy of the renditions. Without steering there is one, with no id.
type pathway struct {
	id string
	links
}

// pathways goes round the relays more than once. hls.js bars a pathway for 5 minutes once it has failed or listed a gap, and gives
// up at a failure of the last. Gaps take it through the first round, in search of a relay that has the channel. In the second it
// waits at one that had it. If that fails too it tries this one again, and at last waits at a neighbour that may never have had it.
func (l links) pathways() (all []pathway) {
	if l.folders == "" {
		return []pathway{{links: l}}
	}
	add := func(waits waiting, folders ...string) {
		for _, l.folder = range folders {
			l.waits = waits
			all = append(all, pathway{strconv.Itoa(len(all)), l})
		}
	}
	folders := strings.Fields(l.folders)
	if l.native { // the rest bend the specification for hls.js, and such a player may give up at a refusal
		add("", folders...)
		return all
	}
	add(never, folders...)
	add(quietly, folders...)
	add(quietly, folders[0])
	add(always, folders[1])
	return all
}

// appendSteering writes the tag. Its manifest is in the URI, since it is needed when this relay is gone.
func appendSteering(b []byte, pathways []pathway) []byte {
	if len(pathways) < 2 {
		return b
	}
	var ids []string
	for _, p := range pathways {
		ids = append(ids, p.id)
	}
	manifest, _ := json.Marshal(map[string]any{"VERSION": 1, "TTL": 300, "PATHWAY-PRIORITY": ids}) // these cannot fail
	return fmt.Appendf(b, "#EXT-X-CONTENT-STEERING:SERVER-URI=\"data:application/json;base64,%s\",PATHWAY-ID=\"%s\"\n", base64.StdEncoding.EncodeToString(manifest), lastResorts(pathways))
}

// lastResorts returns the steering tag's pathway, which is usually the first. Shaka bars every host whose name is within a URL that
// has failed. If that leaves none it tries those that the tag lists, so any neighbour that it could bar wrongly is put there.
// hls.js finds no pathway of such a name, and starts with the first. See journal/bugs/shaka-bars-a-neighbour-with-a-shorter-name.md.
func lastResorts(pathways []pathway) string {
	folders := strings.Fields(pathways[0].folders)
	var ids []string
	for _, p := range pathways[1:len(folders)] {
		u, err := url.Parse(p.folder)
		within := func(other string) bool {
			return other != p.folder && strings.Contains(strings.ToLower(other), strings.ToLower(u.Hostname()))
		}
		if err == nil && !p.native && slices.ContainsFunc(folders, within) {
			ids = append(ids, p.id)
		}
	}
	return strings.Join(append(ids, pathways[0].id), ",")
}
