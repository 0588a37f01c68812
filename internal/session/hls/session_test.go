package hls

import (
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/hitless/hitless/internal/auth"
)

func TestAPlayerGoesOnPastItsShortToken(t *testing.T) {
	onAir(t, func(t *testing.T, r *relay) {
		mesh := auth.Mesh(t.TempDir())
		equal(t, mesh.Init(), nil)
		equal(t, mesh.IssueRelay("edge", nil), nil)
		r.authorize = must(auth.Load(auth.Options{Name: "edge", Dir: mesh.RelayDir("edge")})).AuthorizeRequest
		token := must(auth.Sign(mesh.Path(auth.SigningKeyFile), auth.Claims{Scope: auth.Scope{Watch: []string{"news"}}, HLSSession: 10,
			RegisteredClaims: jwt.RegisteredClaims{ExpiresAt: jwt.NewNumericDate(time.Now().Add(time.Second))}}))

		list := regexp.MustCompile(`(?m)^video\.list\.m3u8.*`).FindString(r.get("index.m3u8?jwt=" + token).Body.String())
		session := r.get("access", "Authorization", "Bearer "+token).Header().Get(sessionHeader)
		if shared := r.get("index.m3u8", "Authorization", "Bearer "+token).Body.String(); strings.Contains(shared, "jwt=") {
			t.Errorf("an index that a cache shares has a viewer's session:\n%s", shared)
		}
		expect(t, r.get("access?CMCD=bs"), http.StatusUnauthorized)
		equal(t, len(r.Stalls()), 0)

		play(102, 103, "main", r)
		expect(t, r.get("video.list.m3u8?jwt="+token), http.StatusUnauthorized)
		listed := strings.Fields(r.get(list).Body.String())
		expect(t, r.get(listed[len(listed)-1]), http.StatusOK)
		expect(t, r.get("video.103.m4s", "Authorization", "Bearer "+session), http.StatusOK)

		play(104, 107, "main", r)
		expect(t, r.get(list), http.StatusUnauthorized)
	})
}
