package media

// A relay keeps one byte behind each large frame. It is the byte that ends a TLS record's content, so the frame can be sealed for each
// viewer where it lies. See journal/own-records.md.
const (
	Trailer = 23
	// LeastTrailed is a size whose copy costs more than two further records, and to which those add under 1%.
	LeastTrailed = 6 << 10
)

// Trail puts the Trailer behind a frame that its caller has just made, if there is room.
func (f Frame) Trail() {
	if len(f) >= LeastTrailed && cap(f) > len(f) {
		f[:len(f)+1][len(f)] = Trailer
	}
}

// Trailed reports whether f, which may be the end of a frame, is large and has the Trailer behind it.
func (f Frame) Trailed() bool {
	return len(f) >= LeastTrailed && cap(f) > len(f) && f[:len(f)+1][len(f)] == Trailer
}
