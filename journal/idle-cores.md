# Why are small machines idle in a later launch?

One machine is 2 to 4% idle in a later launch from a snapshot, and separate small machines 13 to 22%. Their ranks also cost more than the yardstick's.
Neither shows on one machine, so four separate ones are sampled: what each stage of the replay holds whenever a core is idle, and where ranks spend their time beside the yardstick's.
