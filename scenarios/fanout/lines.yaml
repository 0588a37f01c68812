about: >
  Sources crash and stall at every position in the group, under viewers on lines of 1.3 times the bitrate,
  headers aside. For 2 and 10 times, change the rate to 6.3Mbit and 30Mbit.
duration: 36s
mesh:
  relays: [in-a, in-b, edge]
  links:
    - {between: [edge, in-a], rtt: 80ms}
    - {between: [edge, in-b], rtt: 80ms}
channels:
  - &tv {name: crashing, count: 10, bitrate: 3Mbit, stagger: true, sources: [{at: [in-a]}, {at: [in-b], cost: 100, skew: -200ms..200ms}]}
  - {<<: *tv, name: stalling}
viewers:
  - {count: 20, at: [edge], line: {rate: 4.1Mbit, rtt: 20ms}, join: 3s..6s}
faults:
  - {name: sources crash, do: kill, sources: {channels: [crashing]}, at: 16s}
  - {name: sources stall, do: stall, sources: {channels: [stalling]}, at: 26s}
