# The judge must not ask for playback over a path that died before the standby could be asked.
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms}
    - {between: [r2, r0], rtt: 10ms}
channels:
  - path: news/one
    group: 1s
    frames: 10
    sources:
      - {name: main, at: [r1]}
      - {name: spare, at: [r1], skew: 343ms, batch: 10}
viewers:
  - {at: [r2], join: 2.643s}
faults:
  - {do: lag, sources: {name: spare}, at: 11.583s, for: 2.104s, by: 11.215s}
  - {do: power-off, relays: [r0], at: 12.438s}
