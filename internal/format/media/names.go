package media

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// MadeUpName returns a name for a source that gives its ingress none. The number is random.
func MadeUpName(ingress string, number uint64) string {
	return fmt.Sprintf("%.100s-%06x", ingress, number)
}

// publishersOwn matches the names that our libraries and ingests give a source that has none.
var publishersOwn = regexp.MustCompile(`^(source|ingest)-[a-z0-9]{8}$`)

// IsMadeUp reports whether a source's name is a random one, which its next run will not have.
func IsMadeUp(source, ingress string) bool {
	number, err := strconv.ParseUint(source[strings.LastIndex(source, "-")+1:], 16, 64)
	return err == nil && source == MadeUpName(ingress, number) || publishersOwn.MatchString(source)
}
