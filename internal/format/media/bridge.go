package media

import (
	"net/url"
	"strings"
)

const bridgePrefix = ".bridge/"

// asComponent turns a query's escapes into those of JavaScript's encodeURIComponent.
var asComponent = strings.NewReplacer("+", "%20", "%21", "!", "%27", "'", "%28", "(", "%29", ")", "%2A", "*")

// Bridge returns the name by which a viewer asks for a track from another source than the one to avoid.
func Bridge(avoid, track string) string {
	return bridgePrefix + asComponent.Replace(url.QueryEscape(avoid)) + "/" + track
}

// CutBridge undoes Bridge. It takes no other spelling, since each would be spliced apart.
func CutBridge(name string) (avoid, track string, ok bool) {
	rest, ok := strings.CutPrefix(name, bridgePrefix)
	if !ok {
		return "", "", false
	}
	escaped, track, _ := strings.Cut(rest, "/")
	avoid, err := url.PathUnescape(escaped)
	return avoid, track, err == nil && Bridge(avoid, track) == name
}
