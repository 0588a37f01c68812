package ingest

import (
	"regexp"

	"github.com/hitless/hitless/internal/auth"
)

var (
	keyText      = regexp.MustCompile(`(?i)` + keyPrefix + `[a-z0-9]{8,}`)
	secretOption = regexp.MustCompile(`(?i)((?:passphrase|streamid)=)[^\s"']+`)
)

// Redact returns text without the tokens, stream keys and SRT passphrases in it.
func Redact(text string) string {
	return secretOption.ReplaceAllString(keyText.ReplaceAllString(auth.Redact(text), "KEY"), "${1}SECRET")
}
