package e2e

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/meshtest"
	"github.com/hitless/hitless/internal/daemon/config"
)

func (o *operated) rewrite(text string) { o.check(os.WriteFile(o.file, []byte(text), 0o600)) }

func (o *operated) hangUp(relay string) { o.check(syscall.Kill(o.Relay(relay).Pid(), syscall.SIGHUP)) }

func TestHalfAMeshFileExpelsNobodyUnlessTheOperatorConfirmsIt(t *testing.T) {
	o := operate(t, "", "a,b")
	o.awaitText("a", "/metrics", `hitless_relays{state="up"} 2`)
	whole, err := os.ReadFile(o.file)
	o.check(err)
	half, _, _ := strings.Cut(string(whole), "  b: ")
	o.rewrite("# edited\n" + half)
	o.awaitText("a", "/status", "may have been cut short")
	o.awaitText("a", "/metrics", `hitless_relays{state="up"} 2`)

	o.hangUp("a")
	o.awaitText("a", "/metrics", `hitless_relays{state="up"} 1`)
	o.awaitText("a", "/metrics", "hitless_reload_failed 0")
}

func TestHalfOfASealedMeshFileIsRefusedOnSIGHUPAndAtAStart(t *testing.T) {
	o := operate(t, "", "a,b")
	o.awaitText("a", "/metrics", `hitless_relays{state="up"} 2`)
	whole, err := os.ReadFile(o.file)
	o.check(err)
	half, _, _ := strings.Cut(config.Sealed(string(whole)), "  b: ")
	o.rewrite(half)
	o.hangUp("a")
	o.awaitText("a", "/status", "it was cut short")
	o.awaitText("a", "/metrics", `hitless_relays{state="up"} 2`)
	if out, err := o.Command(o.Relay("a").Args...).CombinedOutput(); err == nil || !strings.Contains(string(out), "it was cut short") {
		t.Errorf("a start: %v: %s", err, out)
	}

	o.rewrite(config.Sealed(string(whole)))
	o.awaitText("a", "/metrics", "hitless_reload_failed 0")
}

func TestAnEditThatIsUndoneAfterSIGHUPDoesNotStayInForce(t *testing.T) {
	o := operate(t, "", "a,b")
	// Once the relay has noticed this edit by itself, it knows the file as one that it has applied.
	o.describe("", "a,b:7")
	o.awaitText("a", "/metrics", `hitless_link_cost{peer="b"} 7`)
	o.awaitLog("a", "msg=reloaded")
	o.describe("", "a,b:9")
	o.hangUp("a")
	o.awaitText("a", "/metrics", `hitless_link_cost{peer="b"} 9`)
	o.describe("", "a,b:7")
	o.awaitText("a", "/metrics", `hitless_link_cost{peer="b"} 7`)
}

// A pipe that nobody writes to stands in for a mount that hangs.
func TestARelayDrainsWhileAReadOfItsFileHangs(t *testing.T) {
	o := operate(t, "", "a,b")
	o.check(syscall.Mkfifo(o.file+".new", 0o600))
	o.check(os.Rename(o.file+".new", o.file))
	o.Relay("b").Kill()
	writer, err := os.OpenFile(o.file, os.O_WRONLY, 0) // this returns once the relay is reading
	o.check(err)
	defer writer.Close()
	o.check(o.Relay("a").Stop(meshtest.Context(t)))
}

func TestTheLinkToARelayThatOnlyDialsIsSeenToBeDown(t *testing.T) {
	o := operate(t, "", "a,van")
	file, err := os.ReadFile(o.file)
	o.check(err)
	o.rewrite(strings.Replace(string(file), fmt.Sprintf("address: %q, ", o.Relay("van").Addr), "", 1))
	o.Restart("a")
	o.awaitText("a", "/metrics", `hitless_link_up{peer="van"} 1`)
	o.Relay("van").Kill()
	o.awaitText("a", "/metrics", `hitless_link_up{peer="van"} 0`)
}

func TestARelayWarnsThatItAdvertisesItsOldAddressUntilARestart(t *testing.T) {
	o := operate(t, "", "a,b")
	whole, err := os.ReadFile(o.file)
	o.check(err)
	address := `address: "` + o.Relay("a").Addr
	o.rewrite(strings.Replace(string(whole), address, strings.Replace(address, "127.0.0.1", "localhost", 1), 1))
	o.hangUp("a")
	o.awaitLog("a", `waits for a restart" key=address`)
}

func TestAFileThatKeepsChangingStillRevokes(t *testing.T) {
	for name, end := range map[string]string{"marked as whole": "...\n", "with no mark": ""} {
		t.Run(name, func(t *testing.T) {
			o := operate(t, "revoked-tokens: []", "a,b")
			file, err := os.ReadFile(o.file)
			o.check(err)
			token := o.run("token", "--publish", "news")
			source := o.publish("news", "main", 0, o.reach(token, "a"))
			o.WaitRoutes("b", "news", 1)
			text := strings.Replace(string(file), "revoked-tokens: []", "revoked-tokens: ["+token+"]", 1) + end
			for edit := 0; source.Err() == nil && edit < 600; edit++ {
				o.check(os.WriteFile(o.file+".new", fmt.Appendf(nil, "# edit %d\n%s", edit, text), 0o600))
				o.check(os.Rename(o.file+".new", o.file))
				time.Sleep(50 * time.Millisecond)
			}
			if !errors.Is(source.Err(), client.ErrRefused) {
				t.Fatalf("the revoked source got %v", source.Err())
			}
		})
	}
}
