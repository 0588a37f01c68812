# A restarted source's first frames wait through a pause of its ingress, and it slows to half speed
# meanwhile. The end of that backlog is not the live edge.
mesh:
  links:
    - {between: [ingress, edge], rtt: 34ms}
channels:
  - path: news/one
    tracks: [video, audio]
    group: 500ms
    frames: 10
    sources:
      - {name: main, at: [ingress], guessed: true, batch: 5}
viewers:
  - {at: [edge], join: 1.254s}
faults:
  - {do: renumber, sources: {name: main}, at: 11.792s}
  - {do: pause, relays: [ingress], at: 12.198s, for: 7.502s}
  - {do: slow, sources: {name: main}, at: 12.632s, for: 15.113s, then: jump}
