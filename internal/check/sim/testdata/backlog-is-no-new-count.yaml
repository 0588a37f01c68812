# A source that its ingress has forgotten comes back with a backlog. Its first report is not taken for a new count.
mesh:
  links:
    - {between: [r1, r0], cost: 2, rtt: 8ms}
    - {between: [r3, r0], free: true, rtt: 10ms}
    - {between: [r5, r3], rtt: 6ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r1], guessed: true}
      - {name: spare, at: [r5], guessed: true}
viewers:
  - {at: [r0], join: 2.041s}
faults:
  - {do: stall, sources: {name: main}, at: 13.957s, for: 22.02s}
  - {do: stall, sources: {name: spare}, at: 16.202s}
  - {do: omit, sources: {name: main, track: video}, at: 19.972s, for: 2.039s}
