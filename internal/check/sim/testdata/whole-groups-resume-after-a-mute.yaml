# A track of whole groups is first asked for while it is muted. Its source answers pings, so the first group is new.
mesh:
  links:
    - {between: [r5, r1], rtt: 2ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r1], guessed: true, batch: 50}
viewers:
  - {at: [r5], join: 25.346s, leave: 47.938s}
faults:
  - {do: stall, sources: {name: main, track: video}, at: 12.242s, for: 15.107s, then: jump}
