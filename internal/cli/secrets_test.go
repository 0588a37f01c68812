package cli

import (
	"strings"
	"testing"
)

func TestAnErrorQuotesNoSecretFromTheCommandLine(t *testing.T) {
	const secret = "ABCDEFGHIJKLMNOPQRST"
	for _, flags := range []string{
		"--srt srt://127.0.0.1:1?passphrase=", "--srt 127.0.0.1:1?streamid=", "--rtmp rtmp://127.0.0.1:1/live/hlk0", "--srt :0 --keys hlk0", "--srt :0 --cost hlk0",
	} {
		if code, out := invoke(t, "ingest --relay ws://127.0.0.1:1 "+flags+secret); code == 0 || strings.Contains(out, secret) {
			t.Errorf("%s: exit code %d: %s", flags, code, out)
		}
	}
}
