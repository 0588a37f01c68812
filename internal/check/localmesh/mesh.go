// Package localmesh runs a mesh of relay processes on loopback, and the
// processes around it, for the demo, drills and tests.
package localmesh

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/clients/adminclient"
)

// Mesh owns relays and other processes, and ends them all on Close.
type Mesh struct {
	binary, dir string

	mu        sync.Mutex
	relays    map[string]*Relay
	order     []*Relay
	processes []*Process
	claims    []io.Closer
}

// Relay is a place in the mesh. It keeps its addresses across restarts.
type Relay struct {
	// Process is the latest one started, and nil before the first.
	*Process
	Name, Addr, AdminAddr string
	// Args are the arguments of the next Start, at first those of a --dev relay.
	Args []string

	mesh *Mesh
}

// New returns an empty mesh that runs the hitless at binary and logs into dir.
func New(binary, dir string) *Mesh {
	return &Mesh{binary: binary, dir: dir, relays: map[string]*Relay{}}
}

// Add gives a relay its addresses, without starting it. It returns the existing
// relay if the name has one.
func (m *Mesh) Add(name string) (*Relay, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if r := m.relays[name]; r != nil {
		return r, nil
	}
	r := &Relay{Name: name, mesh: m}
	for _, addr := range []*string{&r.Addr, &r.AdminAddr} {
		free, claim, err := ReserveAddr()
		if err != nil {
			return nil, err
		}
		*addr, m.claims = free, append(m.claims, claim)
	}
	r.Args = []string{"relay", "--dev", "--name", name, "--listen", r.Addr, "--admin", r.AdminAddr}
	m.relays[name], m.order = r, append(m.order, r)
	return r, nil
}

// AddTopology adds relays and links from words such as "a-b b-c:5 d": a link
// that a dials, one of cost 5, and a relay alone.
func (m *Mesh) AddTopology(topology string) error {
	for _, word := range strings.Fields(topology) {
		ends, cost, costed := strings.Cut(word, ":")
		fromName, toName, linked := strings.Cut(ends, "-")
		from, err := m.Add(fromName)
		if err != nil {
			return err
		}
		if !linked {
			continue
		}
		to, err := m.Add(toName)
		if err != nil {
			return err
		}
		n := 1
		if costed {
			if n, err = strconv.Atoi(cost); err != nil {
				return fmt.Errorf("link %q: %w", word, err)
			}
		}
		from.AddPeer(to.Addr, n)
	}
	return nil
}

// Relay returns the relay with a name, or nil.
func (m *Mesh) Relay(name string) *Relay {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.relays[name]
}

// Relays returns the relays in the order in which they were added.
func (m *Mesh) Relays() []*Relay {
	m.mu.Lock()
	defer m.mu.Unlock()
	return append([]*Relay(nil), m.order...)
}

// Start starts every relay, and waits until all are ready.
func (m *Mesh) Start(ctx context.Context) error {
	for _, r := range m.Relays() {
		if err := r.Start(); err != nil {
			return err
		}
	}
	for _, r := range m.Relays() {
		if err := r.WaitReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

// Command returns a hitless command, for Run.
func (m *Mesh) Command(args ...string) *exec.Cmd {
	cmd := exec.Command(m.binary, args...)
	cmd.Env = Environ()
	return cmd
}

// Run starts a process that ends with the mesh, and logs it under a name.
func (m *Mesh) Run(name string, cmd *exec.Cmd) (*Process, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	p, err := StartProcess(cmd, filepath.Join(m.dir, name+".log"))
	if err != nil {
		return nil, fmt.Errorf("start %s: %w", name, err)
	}
	m.processes = append(m.processes, p)
	return p, nil
}

// Close kills every process and frees the addresses.
func (m *Mesh) Close() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, p := range m.processes {
		p.Kill()
	}
	for _, claim := range m.claims {
		claim.Close()
	}
	m.processes, m.claims = nil, nil
}

// AddPeer makes the relay dial addr, from its next Start.
func (r *Relay) AddPeer(addr string, cost int) {
	r.Args = append(r.Args, "--peer", fmt.Sprintf("%s?cost=%d", addr, cost))
}

// URL is where sources and viewers reach a --dev relay.
func (r *Relay) URL() string { return "ws://" + r.Addr + "/" }

// Admin returns a client for the relay's admin port.
func (r *Relay) Admin() adminclient.Client { return adminclient.Client{Addr: r.AdminAddr} }

// Start starts the relay's process, after killing any earlier one.
func (r *Relay) Start() error {
	if r.Process != nil {
		r.Kill()
	}
	p, err := r.mesh.Run(r.Name, r.mesh.Command(r.Args...))
	if err == nil {
		r.Process = p
	}
	return err
}

// WaitReady returns when /readyz succeeds, or with the log if the relay exits.
func (r *Relay) WaitReady(ctx context.Context) error {
	for {
		err := r.Admin().Ready(ctx)
		switch {
		case err == nil:
			return nil
		case r.Exited():
			return fmt.Errorf("relay %s exited:\n%s", r.Name, r.Log())
		case ctx.Err() != nil:
			return fmt.Errorf("relay %s is not ready: %w", r.Name, errors.Join(ctx.Err(), err))
		}
		time.Sleep(20 * time.Millisecond)
	}
}
