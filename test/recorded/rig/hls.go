//go:build linux

package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// getter returns what fetches a path under /hls/. Its code is 0 if no answer came. It records a digest of each piece of media.
func getter(v viewer, authorization string) func(context.Context, string) (int, []byte) {
	c := &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{TLSClientConfig: trust(v.CA)}}
	return func(ctx context.Context, path string) (int, []byte) {
		req, err := http.NewRequestWithContext(ctx, http.MethodGet, v.Relays[0]+"/hls/"+path, nil)
		must(err)
		if authorization != "" {
			req.Header.Set("Authorization", authorization)
		}
		res, err := c.Do(req)
		if err != nil {
			return 0, nil
		}
		defer res.Body.Close()
		b, err := io.ReadAll(res.Body)
		if err != nil {
			return 0, nil
		}
		if url := res.Request.URL.Path; res.StatusCode == http.StatusOK && strings.HasSuffix(url, ".m4s") && len(b) > 0 {
			say(M{"t": "body", "v": v.Name, "url": url, "sum": fmt.Sprintf("%x", sha256.Sum256(b))[:16]})
		}
		return res.StatusCode, b
	}
}

var (
	segmentName = regexp.MustCompile(`\.(\d+)(_c)?\.m4s`)
	query       = regexp.MustCompile(`\?[^"\s]*`)
)

// hlsViewer polls one relay's media playlists, and fetches each new segment.
func hlsViewer(ctx context.Context, v viewer) {
	get := getter(v, "Bearer "+v.Token)
	zap(ctx, v, func(ctx context.Context, id, ch, track string) bool {
		next, previous, name := uint64(0), "", ""
		for ; ctx.Err() == nil; time.Sleep(400 * time.Millisecond) {
			code, list := get(ctx, ch+"/"+cmp.Or(name, "index.m3u8"))
			if code == 200 && name == "" {
				name = regexp.MustCompile(`(?m)^` + track + `\.\S*m3u8\S*`).FindString(string(list))
				continue
			}
			if code == 0 {
				time.Sleep(300 * time.Millisecond)
				say(M{"t": "lost", "w": id})
				return true
			}
			if string(list) != previous {
				previous = string(list)
				say(M{"t": "list", "w": id, "code": code, "text": previous})
			}
			gap := false
			for line := range strings.Lines(string(list)) {
				gap = gap || strings.HasPrefix(line, "#EXT-X-GAP")
				m := segmentName.FindStringSubmatch(line)
				if m == nil {
					continue
				}
				if seq, _ := strconv.ParseUint(m[1], 10, 64); seq >= next && !gap {
					next = seq + 1
					if code, b := get(ctx, ch+"/"+strings.TrimSpace(line)); code == 200 {
						say(inspect(M{"t": "group", "w": id, "seq": seq}, track, samples(b)))
					} else if code != 0 {
						say(M{"t": "flaw", "w": id, "text": fmt.Sprint("listed segment ", seq, " is ", code)})
					}
				}
				gap = false
			}
			if bytes.Contains(list, []byte("#EXT-X-ENDLIST")) {
				say(M{"t": "signal", "w": id, "kind": "ended"})
				time.Sleep(2 * time.Second)
				return true
			}
		}
		return true
	})
}

type segment struct {
	seq   int
	uri   string // "" while it is open
	parts []string
	gap   bool
}

var partURI = regexp.MustCompile(`^#EXT-X-PART:.*URI="([^"]+)"`)

// segments reads a media playlist. The last one that it returns is open, and may have no parts.
func segments(list string) []segment {
	all := []segment{{}}
	for line := range strings.SplitSeq(list, "\n") {
		s := &all[len(all)-1]
		if seq, ok := strings.CutPrefix(line, "#EXT-X-MEDIA-SEQUENCE:"); ok {
			s.seq, _ = strconv.Atoi(seq)
		}
		if m := partURI.FindStringSubmatch(line); m != nil {
			s.parts = append(s.parts, m[1])
		}
		s.gap = s.gap || line == "#EXT-X-GAP" || strings.Contains(line, "GAP=YES")
		if line != "" && line[0] != '#' {
			s.uri = line
			all = append(all, segment{seq: s.seq + 1})
		}
	}
	return all
}

// partsViewer plays Low-Latency HLS at one relay, with blocking reloads. Its token is in the index's URL alone, so
// it goes on by the links that it is given. It also fetches each segment whole, to compare that with its parts.
func partsViewer(ctx context.Context, v viewer) {
	get, name := getter(v, ""), ""
	zap(ctx, v, func(ctx context.Context, id, ch, track string) bool {
		var frames [][]byte
		seq, next, block := 0, 0, ""
		media := func(uri string) ([][]byte, bool) {
			code, b := get(ctx, ch+"/"+uri)
			if code != 0 {
				say(M{"t": "part", "w": id, "ok": code == http.StatusOK, "text": fmt.Sprint("listed ", strings.Split(uri, "?")[0], " is ", code)})
			}
			return samples(b), code == http.StatusOK
		}
		for ctx.Err() == nil {
			began := now()
			code, list := get(ctx, ch+"/"+cmp.Or(name, "low.m3u8?jwt="+v.Token)+block)
			if code == 0 {
				time.Sleep(300 * time.Millisecond)
				say(M{"t": "lost", "w": id})
				return true
			}
			if code == http.StatusOK && name == "" {
				name = regexp.MustCompile(`(?m)^` + track + `\.\S*m3u8\S*`).FindString(string(list))
				continue
			}
			say(M{"t": "list", "w": id, "code": code, "index": name == "", "took": now() - began, "text": query.ReplaceAllString(string(list), "")})
			if code == http.StatusGone {
				name = ""
				return true
			}
			if code != http.StatusOK {
				block = ""
				time.Sleep(500 * time.Millisecond)
				continue
			}
			all := segments(string(list))
			for _, s := range all {
				if s.seq < seq || seq == 0 && len(s.parts) == 0 {
					continue
				}
				if s.seq > seq {
					seq, next, frames = s.seq, 0, nil
				}
				for ; next < len(s.parts) && !s.gap; next++ {
					part, ok := media(s.parts[next])
					if !ok {
						return true
					}
					frames = append(frames, part...)
				}
				if s.uri == "" {
					break
				}
				if !s.gap {
					whole, ok := media(s.uri)
					if !ok {
						return true
					}
					if next == 0 || next > len(s.parts) { // it is too old to be listed in parts
						frames = whole
					}
					say(M{"t": "part", "w": id, "ok": bytes.Equal(slices.Concat(frames...), slices.Concat(whole...)), "text": fmt.Sprint("segment ", seq, " is not the sum of its parts")})
					say(inspect(M{"t": "group", "w": id, "seq": seq}, track, frames))
				}
				seq, next, frames = seq+1, 0, nil
			}
			if bytes.Contains(list, []byte("#EXT-X-ENDLIST")) {
				say(M{"t": "signal", "w": id, "kind": "ended"})
				name = ""
				time.Sleep(2 * time.Second)
				return true
			}
			open := all[len(all)-1]
			block = fmt.Sprintf("&_HLS_msn=%d&_HLS_part=%d", open.seq, len(open.parts))
			time.Sleep(ms(100 - (now() - began)))
		}
		return true
	})
}

// samples returns the contents of a segment's mdat boxes, split at each label.
func samples(b []byte) (frames [][]byte) {
	for len(b) >= 8 {
		n := int(b[0])<<24 | int(b[1])<<16 | int(b[2])<<8 | int(b[3])
		if n < 8 || n > len(b) {
			return append(frames, []byte("<HL|broken>"))
		}
		if parts := bytes.Split(b[8:n], []byte("<HL|")); string(b[4:8]) == "mdat" && len(parts) == 1 {
			frames = append(frames, parts[0])
		} else if string(b[4:8]) == "mdat" {
			for _, p := range parts[1:] {
				frames = append(frames, append([]byte("<HL|"), p...))
			}
		}
		b = b[n:]
	}
	return frames
}
