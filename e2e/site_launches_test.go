package e2e

import (
	"reflect"
	"runtime"
	"strings"
	"testing"
)

// withInstallation is the test under which inCentre gives every centre an installation.
const withInstallation = "TestWithAnInstallation"

// These are the tests of batch jobs that assume nothing of the prefix's name, or of the cache's steps.
func TestWithAnInstallation(t *testing.T) {
	needRoot(t)
	t.Parallel()
	for _, test := range []func(*testing.T){
		TestOneLineMakesABatchJobReadStorageOnce,
		TestStepsShareTheCacheBetweenStartAndStop,
		TestEveryStepOfAJobAndNoOtherUsesItsCache,
		TestACacheEndsWithAJobThatNeverStopsIt,
		TestAStartedCacheOutlastsASignalThatItsScriptCatches,
		TestRanksKeepTheCacheWhileTheyHandleScancel,
		TestLinesThatWorkWithoutTheCacheWorkWithIt,
		TestStepsWithNoCountOfTasksStillTakeTurns,
		TestEveryPartOfAHeterogeneousJobHasTheCache,
		TestNodesWhoseNamesOnlySlurmResolvesFindEachOther,
		TestACacheInMemoryKeepsWithinTheLimitThatSlurmPolls,
		TestSrunsOwnFilesAreInTheRealDirectoryOfAStepThatStartsUnderThePrefix,
		TestAJobThatAScriptSubmitsIsGivenNothingOfTheCache,
		TestAJobThatARankHasSubmittedIsNoRank,
		TestACondaEnvironmentIsFoundAndNeedsNoNamespace,
		TestAVenvAndItsBaseAreFoundAndNeedNoNamespace,
		TestACachedScriptHasTheNameThatItHasWithNoCache,
		TestAbsolutePathsLeadToStorageUnlessTheirTreeIsNamed,
		TestAShellScriptCanUnloadAModule,
		TestARankReadsNothingOfATreeInPlaceFromStorageOnItsWayIn,
		TestOpenMPIRunsInPlaceUnderSlurm,
		TestTheReportSaysWhetherTheCacheServedTheJob,
	} {
		_, name, _ := strings.Cut(runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name(), ".Test")
		t.Run(name, test)
	}
}
