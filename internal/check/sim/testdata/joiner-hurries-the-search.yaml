# Both planned routes are slow when the first viewer comes.
mesh:
  links:
    - {between: [r1, r0], cost: 2, rtt: 2ms}
    - {between: [r2, r0], free: true, rtt: 8ms}
    - {between: [r3, r0], cost: 100, rtt: 4ms}
    - {between: [r5, r1], cost: 5, rtt: 8ms}
    - {between: [r3, r5], rtt: 2ms}
    - {between: [r3, r2], rtt: 6ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r0], guessed: true}
      - {name: spare, at: [r0], guessed: true}
viewers:
  - {at: [r1], join: 28.986s}
faults:
  - {do: slow, links: [[r2, r3]], at: 18.01s, rate: 46.08kbit}
  - {do: slow, links: [[r0, r1]], at: 12.381s, rate: 25.6kbit}
