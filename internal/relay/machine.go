package relay

import (
	"context"
	"math"
	"net"
	"runtime"
	"time"

	"github.com/hitless/hitless/internal/machine"
	"github.com/hitless/hitless/internal/transport"
	"github.com/hitless/hitless/internal/transport/names"
	"github.com/hitless/hitless/internal/transport/socket"
)

// Machine is what a relay runs on. A relay asks the system for nothing else but the time,
// so one process can run a whole mesh on simulated machines.
type Machine struct {
	Cores  int
	Memory int64      // bytes
	Files  func() int // that may be open at once, which an operator can change

	// These are as in viewer.Options.
	CPU         func() time.Duration
	Stolen      func() (ratio, share float64)
	Transmitted func() (bytes, dropped, packets uint64)
	Runnable    func() int
	Held        func() (bytes, collection uint64)
	Collect     func()
	Lull        func()
	Arrived     func()

	Bind   transport.BindFunc                               // for the relay's port
	Listen func(network, addr string) (net.Listener, error) // for the admin port
	Dial   func(ctx context.Context, network, addr string) (net.Conn, error)
	Names  *names.Book // nil leaves names to Dial
}

// ThisMachine returns the machine that the process runs on, and suits its garbage collector to a relay.
func ThisMachine() *Machine {
	machine.SteadyHeap()
	collector := new(machine.Collector)
	// A limit of 1.5 cores counts as two slower ones, on which all work takes a third longer.
	cores := math.Ceil(machine.Cores())
	spent := func() time.Duration { return time.Duration(float64(machine.Spent()) * cores / machine.Cores()) }
	return &Machine{
		Cores: int(cores), Memory: machine.Memory(), Files: socket.FileLimit,
		CPU: spent, Stolen: new(machine.Steal).Read, Transmitted: machine.Transmitted,
		Runnable: machine.Waiting, Held: machine.Held, Collect: runtime.GC, Lull: collector.Lull, Arrived: collector.Arrived,
		Bind: transport.Bind, Listen: net.Listen, Dial: new(net.Dialer).DialContext, Names: names.System,
	}
}
