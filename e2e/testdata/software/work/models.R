# R's lazy-load databases, compiled packages and data files.
library(splines)
data <- file.path(Sys.getenv("SITE"), "data")
cars <- readRDS(file.path(data, "cars.rds"))
print(round(coef(lm(mpg ~ ns(wt, 2) + hp, cars)), 6))
print(aggregate(. ~ Species, read.csv(file.path(data, "iris.csv")), mean))
print(unname(tools::md5sum(file.path(data, "matrix.npy"))))
print(sort(rownames(installed.packages(.Library, noCache = TRUE))))
