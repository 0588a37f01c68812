package media

import "strings"

// CleanPath returns a path without empty segments, which moq-lite ignores. Dots
// are ordinary characters.
func CleanPath(path string) string {
	path = strings.Trim(path, "/")
	for strings.Contains(path, "//") {
		path = strings.ReplaceAll(path, "//", "/")
	}
	return path
}

// JoinPath returns suffix under prefix. Both are clean, and either may be empty.
func JoinPath(prefix, suffix string) string {
	if prefix == "" || suffix == "" {
		return prefix + suffix
	}
	return prefix + "/" + suffix
}

// CutPath returns path relative to prefix, if it is that or lies under it.
// Prefixes match whole segments: "news" covers "news/one" and not "newsroom".
func CutPath(path, prefix string) (suffix string, ok bool) {
	rest, ok := strings.CutPrefix(path, prefix)
	if !ok || prefix == "" || rest == "" {
		return rest, ok
	}
	return strings.CutPrefix(rest, "/")
}

// Preview returns the path under which a relay serves one source of a channel alone, or the
// channel's for no source. A clean path has no empty segment, so no client can name it.
func Preview(channel, source string) string {
	if source == "" {
		return channel
	}
	return channel + "//" + source
}

// CutPreview undoes Preview.
func CutPreview(path string) (channel, source string) {
	if IsSlate(path) {
		return path, ""
	}
	channel, source, _ = strings.Cut(path, "//")
	return channel, source
}

// ChannelOf returns the channel of a path, which may be a preview's.
func ChannelOf(path string) string {
	channel, _ := CutPreview(path)
	return channel
}
