about: >
  A 6 Mbit/s channel on lines of 10 Mbit/s, with four relays listed. The viewers' relay pauses for half a second
  just before a group ends. The line has no room for copies from several relays.
duration: 50s
mesh:
  relays: [in-a, in-b, edge, e2, e3, e4]
  links:
    - {between: [edge, in-a]}
    - {between: [edge, in-b]}
    - {between: [e2, in-a]}
    - {between: [e2, in-b]}
    - {between: [e3, in-a]}
    - {between: [e3, in-b]}
    - {between: [e4, in-a]}
    - {between: [e4, in-b]}
channels:
  - {name: tv, bitrate: 6Mbit, sources: [{at: [in-a]}, {at: [in-b], cost: 100}]}
viewers:
  - {count: 12, at: [edge], fallback: [e2, e3, e4], quic: 30%, line: {rate: 10Mbit, rtt: 20ms}}
faults:
  - {name: relay pauses, do: pause, relays: [edge], at: 14s, position: 95%, for: 500ms}
