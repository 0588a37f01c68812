package media

import "strings"

// Slate is the name under which viewers and operators see a channel's slate.
const Slate = "slate"

// slateSuffix has an empty segment, so no client can name it. No source's name begins with a space, so it is no preview's.
const slateSuffix = "// " + Slate

// SlatePath returns the path under which the mesh routes a channel's slates. They are the sources of a channel of
// their own, so nothing that ranks, dates or counts the real sources meets them. See journal/slate.md.
func SlatePath(channel string) string { return channel + slateSuffix }

// CutSlate undoes SlatePath, and returns any other path as it is.
func CutSlate(path string) (channel string, isSlate bool) {
	return strings.CutSuffix(path, slateSuffix)
}

// IsSlate reports whether SlatePath made a path.
func IsSlate(path string) bool { return strings.HasSuffix(path, slateSuffix) }
