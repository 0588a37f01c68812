# Main trails by 1.2 s for good, so it lacks little of each group when the spare's copy has been fetched.
mesh:
  links:
    - {between: [r1, r0], rtt: 14ms}
    - {between: [r2, r1], rtt: 12ms}
    - {between: [r3, r1], rtt: 2ms}
    - {between: [r4, r0], rtt: 2ms}
    - {between: [r5, r0], rtt: 4ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r2], guessed: true, batch: 2}
      - {name: spare, at: [r4], skew: 204ms, jitter: 10ms}
viewers:
  - {at: [r5], join: 1.785s}
faults:
  - {do: lag, sources: {name: spare}, at: 12.836s, for: 3.841s, by: 7.478s}
  - {do: lag, sources: {name: main}, at: 14.52s, by: 1.186s}
  - {do: isolate, relays: [r0], at: 14.52s, for: 7.286s}
  - {do: renumber, sources: {name: spare}, at: 18.138s, for: 12.941s}
