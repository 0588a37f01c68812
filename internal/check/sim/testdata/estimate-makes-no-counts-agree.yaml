# Both sources restart their counts, a group apart. The first group of one comes all at once, as the other's begins.
mesh:
  links:
    - {between: [r1, r0], rtt: 4ms}
    - {between: [r2, r0], rtt: 12ms}
    - {between: [r6, r5], rtt: 8ms}
    - {between: [r6, r0], rtt: 12ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r5], skew: 246ms, url: true, batch: 50}
      - {name: spare, at: [r2], skew: 151ms, guessed: true, jitter: 35ms}
viewers:
  - {at: [r2], join: 897ms}
faults:
  - {do: renumber, sources: {name: main}, at: 14.186s}
  - {do: kill, sources: {name: main}, at: 30.185s, for: 4.061s}
  - {do: renumber, sources: {name: spare}, at: 16.141s}
