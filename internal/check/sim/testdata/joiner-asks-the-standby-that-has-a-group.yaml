# A source that has just come back has nothing whole yet, so a joiner also asks the path that has.
mesh:
  links:
    - {between: [r1, r0], rtt: 2ms}
    - {between: [r3, r0], rtt: 6ms}
    - {between: [r4, r0], rtt: 12ms}
    - {between: [r6, r1], free: true, rtt: 12ms}
    - {between: [r6, r4], rtt: 6ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r1], skew: 304ms, guessed: true}
      - {name: spare, at: [r3], guessed: true}
viewers:
  - {at: [r6], join: 2.102s}
faults:
  - {do: slow, links: [[r0, r4]], at: 2.202s, for: 4.474s, rate: 2.56kbit}
  - {do: kill, sources: {name: main}, at: 2.202s, for: 1.823s}
