package status

import "hash/maphash"

// A Digest is the sum of those of a relay's sources and tracks. While it stays the same, none of them has come, gone,
// stalled or recovered. Reading it makes no garbage, unlike listing them.
type Digest uint64

var digestSeed = maphash.MakeSeed()

func digest(facts [5]string) Digest { return Digest(maphash.Comparable(digestSeed, facts)) }

// SourceDigest returns the digest of a source that has an encoded health record, or is too new to.
func SourceDigest(channel, source, ingress, record string, recordDue bool) Digest {
	if recordDue {
		return digest([5]string{channel, source, ingress, record, "due"})
	}
	return digest([5]string{channel, source, ingress, record})
}

// TrackDigest returns the digest of a track. It is 0 for one that flows, since those come and go with their viewers.
func TrackDigest(channel, track, condition string) Digest {
	if condition == "flowing" {
		return 0
	}
	return digest([5]string{channel, track, condition, 4: "track"})
}
