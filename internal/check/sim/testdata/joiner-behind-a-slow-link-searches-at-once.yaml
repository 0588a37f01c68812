# A joiner whose link is too slow for the cached groups looks for another path at once.
mesh:
  links:
    - {between: [r1, r0], rtt: 2ms}
    - {between: [r2, r0], rtt: 8ms}
    - {between: [r3, r0], cost: 100, rtt: 4ms}
    - {between: [r5, r1], rtt: 8ms}
    - {between: [r3, r5], rtt: 2ms}
    - {between: [r3, r2], rtt: 6ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r0]}
      - {name: spare, at: [r0]}
viewers:
  - {at: [r1], join: 29.177s}
faults:
  - {do: slow, links: [[r2, r3]], at: 18.114s, rate: 46.08kbit}
  - {do: slow, links: [[r0, r1]], at: 12.569s, rate: 25.6kbit}
