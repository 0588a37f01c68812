package ingest

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"path"
	"strconv"
	"strings"

	"github.com/hitless/hitless/internal/format/media"
)

// An order is what a sender asks for, in its SRT stream id or its RTMP URL.
// No error about one quotes it, since a token may be anywhere in a mistyped one.
type order struct {
	channel, source string
	secret          string // a token or a stream key
	key             string // the stream key that secret has been found for, if any
	ousts           string // that of the sender whose place it takes, or else its own
	cost            *uint32
	program         int
	languages       []string // of RTMP's sound tracks, which state none
	// finish takes a hang-up for the source's end, so that players stop. It is off because encoders also hang up when
	// their input breaks. Turn it on for an event that has an end. It has no gain to measure. See journal/ingest-door.md.
	finish bool
}

var (
	errNoChannel = errors.New("it names no channel; for SRT give a stream id such as publish:CHANNEL:SOURCE:TOKEN, or use 'hitless publish --input' for a sender that has none")
	errNotSender = errors.New("it asks to receive, and this port takes senders; give m=publish")
)

// parseStreamID reads SRT's own form, the form with colons, or a path and a query as in RTMP.
func parseStreamID(id string) (order, error) {
	id = strings.TrimSpace(id)
	if plain, err := url.PathUnescape(id); err == nil && !strings.Contains(id, "?") {
		id = plain
	}
	if list, ok := strings.CutPrefix(id, "#!::"); ok {
		keys := url.Values{}
		for pair := range strings.SplitSeq(list, ",") {
			key, value, _ := strings.Cut(pair, "=")
			keys.Add(strings.TrimPrefix(strings.TrimSpace(key), "hitless_"), strings.TrimSpace(value))
		}
		if mode := keys.Get("m"); mode != "" && mode != "publish" {
			return order{}, errNotSender
		}
		if !keys.Has("r") { // some encoders put the name there
			return newOrder(keys.Get("u"), "", keys.Get("s"), keys)
		}
		return newOrder(keys.Get("r"), keys.Get("u"), keys.Get("s"), keys)
	}
	switch parts := append(strings.SplitN(id, ":", 4), "", "", ""); {
	case parts[0] == "publish" && len(parts) > 4:
		return newOrder(parts[1], parts[2], parts[3], nil)
	case parts[0] == "read" && len(parts) > 4:
		return order{}, errNotSender
	}
	name, query, _ := strings.Cut(id, "?")
	return parseURL(name, query)
}

// parseURL reads the path and the query of an RTMP URL.
func parseURL(name, rawQuery string) (order, error) {
	query, err := url.ParseQuery(strings.TrimSpace(rawQuery))
	if err != nil {
		return order{}, errors.New("its query is malformed")
	}
	if plain, err := url.PathUnescape(name); err == nil {
		name = plain
	}
	return newOrder(name, query.Get("source"), cmp.Or(query.Get("jwt"), query.Get("token")), query)
}

func newOrder(name, source, secret string, options url.Values) (order, error) {
	o := order{channel: media.CleanPath(strings.TrimSpace(name)), source: source, secret: strings.TrimSpace(secret)}
	if last := path.Base(o.channel); isKey(last) { // what stands before it is only there because an encoder wants it
		o.channel, o.secret = "", last
	}
	switch shown := fmt.Sprint(o.channel, " ", source, options["language"]); {
	case o.channel == "" && !isKey(o.secret):
		return order{}, errNoChannel
	case Redact(shown) != shown || isKey(source):
		return order{}, errors.New("its token, key or passphrase stands where the channel or the source belongs")
	}
	for key, store := range map[string]func(uint64){
		"cost":    func(n uint64) { o.cost = new(uint32(n)) },
		"program": func(n uint64) { o.program = int(n) },
		"finish":  func(n uint64) { o.finish = n != 0 },
	} {
		if options.Has(key) {
			n, err := strconv.ParseUint(options.Get(key), 10, 31)
			if err != nil {
				return order{}, fmt.Errorf("its %s is not a whole number", key)
			}
			store(n)
		}
	}
	o.languages = options["language"]
	return o, nil
}
