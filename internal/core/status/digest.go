package status

import (
	"hash/maphash"
	"time"
)

// A Digest is the sum of those of a relay's sources and tracks. While it stays the same, none of them has come, gone,
// stalled or recovered. Reading it makes no garbage, unlike listing them.
type Digest uint64

var digestSeed = maphash.MakeSeed()

func digest[T comparable](facts T) Digest { return Digest(maphash.Comparable(digestSeed, facts)) }

// SourceDigest returns the digest of a source that has an encoded health record, or is too new to.
func SourceDigest(channel, source, ingress, record string, recordDue bool, connected time.Time) Digest {
	return digest(struct {
		texts     [4]string
		due       bool
		connected int64
	}{[4]string{channel, source, ingress, record}, recordDue, connected.UnixMicro()})
}

// TrackDigest returns the digest of a track. It is 0 for one that flows, since those come and go with their viewers.
func TrackDigest(channel, track, condition string) Digest {
	if condition == "flowing" {
		return 0
	}
	return digest([3]string{channel, track, condition})
}
