about: >
  An edge with steered HLS viewers goes silent. Their players have the manual's timeouts.
duration: 44s
mesh:
  public: true
  relays: [in-a, in-b, edge-a, edge-b]
  links:
    - {between: [edge-a, edge-b], rtt: 2ms}
    - {between: [in-a, edge-a], rtt: 80ms}
    - {between: [in-a, edge-b], rtt: 80ms}
    - {between: [in-b, edge-a], rtt: 80ms}
    - {between: [in-b, edge-b], rtt: 80ms}
channels:
  - {name: tv, count: 8, stagger: true, tracks: [video, audio], sources: [{at: [in-a]}, {at: [in-b], cost: 100, skew: -500ms..500ms}]}
viewers:
  - {count: 128, at: [edge-a, edge-b], hls: 80%, tuned: true, join: 8s..12s}
faults:
  - {name: pause, relays: [edge-a], do: pause, at: 20s}
