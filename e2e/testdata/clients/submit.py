"""Sums a directory's shards in jobs of their own, which the named library submits."""

import glob
import sys


def add(shard):
    return sys.prefix, sum(map(int, open(shard)))


def by_submitit(shards):
    import submitit

    executor = submitit.SlurmExecutor("submitted")
    executor.update_parameters(nodes=2, ntasks_per_node=1)
    job = executor.submit(lambda: [add(s) for s in shards[submitit.JobEnvironment().global_rank :: 2]])
    return sum(job.results(), [])


def by_dask(shards):
    from dask_jobqueue import SLURMCluster

    with SLURMCluster(n_workers=2, cores=1, memory="1GB", interface="eth0") as cluster, cluster.get_client() as client:
        client.wait_for_workers(2)
        return client.gather(client.map(add, shards))


if __name__ == "__main__":
    results = {"submitit": by_submitit, "dask": by_dask}[sys.argv[1]](glob.glob(sys.argv[2] + "/*"))
    print(*{prefix for prefix, _ in results}, sum(total for _, total in results))
