about: >
  The viewers' own relay hardly runs, so it is neither silent nor of any use. Viewers stay
  where they moved to, so each fault strikes the edge that the last one left them on.
duration: 78s
mesh:
  relays: [in-a, in-b, edge-a, edge-b]
  links:
    - {between: [edge-a, in-a], rtt: 80ms}
    - {between: [edge-a, in-b], rtt: 80ms}
    - {between: [edge-b, in-a], rtt: 80ms}
    - {between: [edge-b, in-b], rtt: 80ms}
channels:
  - {name: tv, count: 20, stagger: true, tracks: [video, audio], sources: [{at: [in-a]}, {at: [in-b], cost: 100, skew: -500ms..500ms}]}
viewers:
  - {count: 200, at: [edge-a], fallback: [edge-b], delivery: whole, quic: 25%, websocket: 15%}
  - {count: 100, at: [edge-a], fallback: [edge-b], delivery: stream, quic: 25%, websocket: 15%}
faults:
  - {name: runs 5%, at: 10s, do: starve, relays: [edge-a], speed: 5%, for: 8s}
  - {name: runs 2%, at: 28s, do: starve, relays: [edge-b], speed: 2%, for: 8s}
  - {name: runs 1%, at: 46s, do: starve, relays: [edge-a], speed: 1%, for: 8s}
  - {name: runs 0.5%, at: 64s, do: starve, relays: [edge-b], speed: 0.5%, for: 8s}
