package fmp4

import (
	"bytes"
	"encoding/binary"

	"github.com/hitless/hitless/internal/format/media"
)

const rankTag = "hrnk"

// WithRank returns a fragment followed by its source's rank, in a box that players skip. It goes after the run.
// The box holds "hrnk", and the rank's count and since in 8 bytes each.
func WithRank(fragment []byte, r media.Rank) []byte {
	body := binary.BigEndian.AppendUint64([]byte(rankTag), uint64(r.Count))
	if body = binary.BigEndian.AppendUint64(body, uint64(r.Since)); r.Opening != (media.Opening{}) {
		body = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(body, r.Opening.At), r.Opening.Sum)
	}
	return append(fragment, makeBox("skip", body)...)
}

// RankOf returns what WithRank put in a frame, or the zero Rank.
func RankOf(frame []byte) media.Rank {
	body := tagged(frame, rankTag)
	if len(body) < 16 {
		return media.Rank{}
	}
	r := media.Rank{Count: int64(binary.BigEndian.Uint64(body)), Since: int64(binary.BigEndian.Uint64(body[8:]))}
	if len(body) >= 24 {
		r.Opening = media.Opening{At: binary.BigEndian.Uint32(body[16:]), Sum: binary.BigEndian.Uint32(body[20:])}
	}
	return r
}

// tagged returns what follows the tag in a frame's first "skip" box that begins with it, or nil.
func tagged(frame []byte, tag string) []byte {
	for kind, body, rest := cutBox(frame); kind != nil; kind, body, rest = cutBox(rest) {
		if body, ok := bytes.CutPrefix(body, []byte(tag)); ok && string(kind) == "skip" {
			return body
		}
	}
	return nil
}
