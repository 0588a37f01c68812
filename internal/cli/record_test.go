package cli

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/check/localmesh"
	"github.com/hitless/hitless/internal/check/meshtest"
	"github.com/hitless/hitless/internal/clients/record"
	"github.com/hitless/hitless/internal/clients/record/store"
	"github.com/hitless/hitless/internal/daemon/admin"
)

func TestRecordRefusesBadInputAndAnOpenDoor(t *testing.T) {
	d := newDesk(t)
	t.Setenv("HITLESS_TOKEN", "")
	t.Setenv("AWS_ENDPOINT_URL", "")
	t.Setenv("AWS_ENDPOINT_URL_S3", "")
	const command = "record --relay ws://127.0.0.1:1 "
	for args, want := range map[string]string{
		"--to kept":                                     "at least one CHANNEL",
		"news":                                          "--to: it must be a folder or s3://",
		"--to ftp://archive news":                       "--to: it must be a folder or s3://",
		"--to s3://archive news":                        "AWS_ENDPOINT_URL",
		"--to kept news/*":                              "name each channel",
		"--to kept --keep 1s news":                      "--keep must be at least",
		"--to kept " + strings.Repeat("n/", 100):        "at most 255 bytes",
		"--to kept --listen :0 news":                    "--listen needs --config",
		"--to kept --listen 127.0.0.1:0 --token t news": "--listen needs --config",
		"--to kept --config mesh.yaml --name a news":    "--config needs --listen",
		"--relay ws://127.0.0.1:1?jwt=t --to kept --listen 127.0.0.1:0 news": "--listen needs --config",
	} {
		d.run(command+args, 2, want)
	}
	d.run(command+"--to . --keep 1h relays", 1, `it is no recording, and has the folder "relays"`)
	d.run(command+"--to mesh.yaml news", 1, "not a directory")
	d.run(command+"--to kept --listen 127.0.0.1:0 --config mesh.yaml --name c news", 1, `no relay "c"`)
}

func TestARecorderTakesTheRelaysTokens(t *testing.T) {
	d, log := newDesk(t), slog.New(slog.DiscardHandler)
	kept, err := store.Open("kept", store.S3{})
	d.check(err)
	recorder, err := record.Open(t.Context(), record.Config{Store: kept, Channels: []string{"news/one"}, Log: log})
	d.check(err)
	address, claim, err := localmesh.ReserveAddr()
	d.check(err)
	defer claim.Close()
	d.check(recorderDoor{address, "mesh.yaml", "a", admin.ReloadFailed()}.open(t.Context(), recorder, client.Mesh{}, log))

	roots, err := auth.LoadRoots("relays/a/ca.crt")
	d.check(err)
	viewer := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, ServerName: "a.example"}}}
	expect := func(file, token string, want int) error {
		answer, err := viewer.Get("https://" + address + "/hls/news/one/" + file + "?window=1m&jwt=" + token)
		d.check(err)
		if answer.Body.Close(); answer.StatusCode != want {
			return fmt.Errorf("%s: got %d, want %d", file, answer.StatusCode, want)
		}
		return nil
	}
	token := func(rights string) string {
		_, out := invoke(t, "token "+rights)
		return regexp.MustCompile(`eyJ\S+`).FindString(out)
	}
	good := token("--watch news")
	d.check(expect("access", good, http.StatusNoContent))
	for _, file := range []string{"index.m3u8", "video.list.m3u8", "video.1.m4s", "video.1.deu.vtt", "video.init-00000000_1.mp4"} {
		d.check(expect(file, good, http.StatusNotFound)) // nothing has been recorded
		d.check(expect(file, "", http.StatusUnauthorized))
		d.check(expect(file, token("--watch sport"), http.StatusUnauthorized))
		d.check(expect(file, token("--publish news"), http.StatusForbidden))
	}
	d.write("mesh.yaml", strings.Replace(d.read("mesh.yaml"), "\ndefaults:\n", "\ndefaults:\n  revoked-tokens: ["+good+"]\n", 1))
	meshtest.Eventually(t, func() error { return expect("access", good, http.StatusUnauthorized) })
}
