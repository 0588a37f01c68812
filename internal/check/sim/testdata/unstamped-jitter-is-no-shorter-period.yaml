# A starved ingress reads a source without timestamps at uneven times. A period that is a little too short would make
# both sources later with every group.
mesh:
  links:
    - {between: [r1, r0], rtt: 4ms}
    - {between: [r2, r1], cost: 2, rtt: 8ms}
    - {between: [r3, r2], cost: 100, rtt: 6ms}
    - {between: [r4, r3], rtt: 12ms}
    - {between: [r2, r4], rtt: 10ms}
    - {between: [r0, r4], rtt: 20ms}
    - {between: [r3, r0], cost: 100, rtt: 20ms}
channels:
  - path: news/one
    group: 500ms
    frames: 10
    sources:
      - {name: main, at: [r1], guessed: true}
      - {name: spare, at: [r0], skew: 47ms, guessed: true, unstamped: true, batch: 10}
viewers:
  - {at: [r0], join: 1.571s}
  - {at: [r4], join: 21.242s, leave: 21.982s}
faults:
  - {do: starve, relays: [r0], at: 2.095s, for: 6.875s, speed: 13%}
  - {do: starve, relays: [r3], at: 4.54s, for: 6.203s, speed: 13%}
