package relay

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core"
)

func TestPanicUnderTheEngineEndsTheProcess(t *testing.T) {
	const inChild = "HITLESS_TEST_PANIC"
	if os.Getenv(inChild) != "" {
		server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			new(shard).do(func(*core.Shard, time.Time) { panic("the core is broken") })
		}))
		if response, err := server.Client().Get(server.URL); err == nil {
			_ = response.Body.Close()
		}
		return
	}
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), inChild+"=1")
	if out, err := child.CombinedOutput(); err == nil || !strings.Contains(string(out), "panic: the core is broken") {
		t.Errorf("the process ended with %v, and wrote:\n%s", err, out)
	}
}
