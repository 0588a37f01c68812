package hls

import (
	"compress/gzip"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/format/media"
)

func TestEachPlayerGetsItsOwnTokenFromASharedPlaylist(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		bare, open := r.get("video.list.m3u8").Body.String(), r.authorize
		r.authorize = func(path, token string) (auth.Grant, error) {
			if token == "" {
				return auth.Grant{}, auth.ErrUnauthorized
			}
			return open(path, "")
		}
		for _, length := range []int{1, 3, 200, 258, 259, 260, 517, 2000, 9000} {
			for _, letter := range []string{"a", "b", "\n"} {
				query := "?jwt=" + url.QueryEscape(strings.Repeat(letter, length))
				want := strings.NewReplacer(".m4s", ".m4s"+query, ".mp4", ".mp4"+query).Replace(bare)
				equal(t, r.get("video.list.m3u8"+query).Body.String(), want)
				equal(t, string(must(io.ReadAll(must(gzip.NewReader(r.get("video.list.m3u8"+query, "Accept-Encoding", "gzip").Body))))), want)
			}
		}
		equal(t, r.table.channels["news/one"].track("video").templates[wording{links: links{token: tokenMark}}].tail(200) != nil, true)
	})
}

func TestAPlaylistIsCompressedOnceForTokensOfAnyUsualLength(t *testing.T) {
	text := []byte(preamble + strings.Repeat("#EXTINF:2.00000,\nvideo.100.m4s?jwt="+tokenMark+"\n", 6))
	for length := 100; length < 800; length++ {
		if tail := newTemplate(text, 0).tail(length); tail == nil || len(tail) > len(text) {
			t.Errorf("with tokens of %d bytes, %d bytes are shared", length, len(tail))
		}
	}
}

func TestOnlyAnOperatorPreviewsASourceAndIsNoViewer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, mesh := newRelay(), auth.Mesh(t.TempDir())
		play(100, 102, "a", r)
		equal(t, mesh.Init(), nil)
		equal(t, mesh.IssueRelay("edge", nil), nil)
		r.authorize = must(auth.Load(auth.Options{Name: "edge", Dir: mesh.RelayDir("edge"), Public: []string{"news"}})).Authorize
		query := func(scope auth.Scope) string {
			return "?jwt=" + must(auth.Sign(mesh.Path(auth.SigningKeyFile), auth.Claims{Scope: scope})) + "&source=backup"
		}
		expect(t, r.get(indexFile+"?source=backup"), http.StatusForbidden)
		expect(t, r.get(indexFile+query(auth.Scope{Watch: []string{"news"}})), http.StatusForbidden)
		operator := query(auth.Scope{Operate: []string{"news"}})
		list := listLinks.FindString(r.get(indexFile + operator).Body.String())
		segment := segmentLinks.FindString(r.get(list).Body.String())
		equal(t, segment, "audio.100.m4s"+operator)
		expect(t, r.get(segment), http.StatusOK, "Cache-Control", "no-store")
		r.each(func(k key, _ listener) { equal(t, k.channel, media.Preview("news/one", "backup")) })
		equal(t, len(r.Viewers()), 0)
	})
}
