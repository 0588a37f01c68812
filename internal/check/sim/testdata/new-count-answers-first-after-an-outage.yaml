# After an outage the renumbered source answers a moment before the one that has kept the count.
mesh:
  links:
    - {between: [r1, r0], rtt: 4ms}
    - {between: [r2, r0], rtt: 12ms}
    - {between: [r5, r2], rtt: 8ms}
    - {between: [r3, r0], rtt: 2ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 1s
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r3], guessed: true}
      - {name: spare, at: [r1]}
viewers:
  - {at: [r5], join: 1.421s}
faults:
  - {do: renumber, sources: {name: main}, at: 11.427s}
  - {do: isolate, relays: [r5, r3, r2], at: 11.891s, for: 7.184s}
  - {do: slow, links: [[r0, r2]], at: 11.968s, for: 26.213s, by: 356ms}
