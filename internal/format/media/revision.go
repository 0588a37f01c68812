package media

import "slices"

// Revision places a group of a state track among those of the process that made it. A hitless publisher
// numbers them upwards on all its connections, so a lower one is older, whenever it arrives.
type Revision struct {
	Process uint64 // random, or 0 if the source states none
	Seq     Seq
}

// Revisions are the highest that viewers have had of the last few processes.
type Revisions []Revision

const maxRevisions = 16

// Outdate reports whether a later revision than r is among them.
func (had Revisions) Outdate(r Revision) bool {
	return slices.ContainsFunc(had, func(old Revision) bool { return old.Process == r.Process && old.Seq > r.Seq })
}

// Add takes one that viewers have had.
func (had *Revisions) Add(r Revision) {
	if r.Process != 0 && !had.Outdate(r) {
		*had = append(slices.DeleteFunc(*had, func(old Revision) bool { return old.Process == r.Process }), r)
		*had = (*had)[max(len(*had)-maxRevisions, 0):]
	}
}
