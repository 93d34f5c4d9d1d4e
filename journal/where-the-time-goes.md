# Where does the time go in the main job?

The main job is a first launch from live storage: the full stack, and then 200 GB in shards. It has never run on more than 16 machines in that form.
One machine cannot say what each machine waits for, since its nodes share cores, memory and loopback.

**The question for a cluster:** at the largest size that can be borrowed, which phase takes the time, what do machines do meanwhile, and why are the last ones last?
Three machines first try the commands, so that the large cluster is held only for the run itself.
