# A starved ingress reads groups at uneven times. The source is still 4.7 s late.
mesh:
  links:
    - {between: [r2, r1], rtt: 10ms}
    - {between: [r6, r2], rtt: 10ms}
channels:
  - path: news/one
    group: 500ms
    frames: 10
    sources:
      - {name: main, at: [r1], guessed: true, unstamped: true}
viewers:
  - {at: [r6], join: 1.881s}
faults:
  - {do: starve, relays: [r1], at: 12.311s, for: 20.318s, speed: 13%}
  - {do: lag, sources: {name: main}, at: 21.885s, then: jump, by: 4.749s}
