package io.towline.broker.produce;

import static java.util.Objects.requireNonNull;

import io.towline.broker.partition.AppendRequest;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.Replicas;
import io.towline.broker.partition.TopicPolicy;
import io.towline.broker.partition.TrafficCounters;
import io.towline.broker.partition.TransactionWatch;
import io.towline.broker.partition.leader.BatchComparator;
import io.towline.broker.partition.leader.RefusedRetries;
import io.towline.broker.partition.leader.SequenceGaps;
import io.towline.broker.partition.leader.VerificationGuard;
import io.towline.broker.producer.AppendResult;
import io.towline.broker.producer.BatchComparison;
import io.towline.config.concurrent.Scheduler;
import io.towline.metadata.Topic;
import io.towline.metadata.TopicNames;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.data.ProduceResponse;
import io.towline.protocol.record.RecordBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Serves Produce. With {@code acks=all} a batch is acknowledged once all in-sync replicas have it
 * on disk, and otherwise once the leader has. Thread-safe.
 */
public final class ProduceHandler {
  private final Replicas replicas;
  private final Scheduler clock;
  private final TransactionalAppends transactionalAppends;

  private final DiskBacklogs backlogs = new DiskBacklogs();
  private final RefusedRetries refusedRetries = new RefusedRetries();
  private final SequenceGaps sequenceGaps = new SequenceGaps();
  private final TrafficCounters traffic;
  private volatile @Nullable DeletedTopicCheck deletedTopicCheck;

  public ProduceHandler(Replicas replicas) {
    this.replicas = replicas;
    traffic = replicas.getBroker().getTraffic();
    clock = replicas.getBroker().getScheduler();
    transactionalAppends = new TransactionalAppends(clock);
  }

  public void setTransactionVerifier(TransactionVerifier verifier) {
    transactionalAppends.setVerifier(verifier);
  }

  public void setDeletedTopicCheck(DeletedTopicCheck check) {
    deletedTopicCheck = check;
  }

  /**
   * Whether {@code request} names a follower here that the sender may know to have been elected.
   */
  public boolean mayPrecedeElection(ProduceRequest request) {
    for (ProduceRequest.Topic data : request.topicData()) {
      Topic topic = replicas.findTopic(data.name(), data.topicId());
      for (ProduceRequest.Partition partition : data.partitionData()) {
        PartitionReplica replica =
            topic == null ? null : replicas.find(new PartitionId(topic.id(), partition.index()));
        if (replica != null && replica.mayBeElected()) {
          return true;
        }
      }
    }
    return false;
  }

  public void handle(ProduceRequest request, ProduceOrigin producer) {
    new Operation(request, producer).start();
  }

  /**
   * One request in progress, confined to {@code executor}. That can change during validation, so no
   * batch is appended before all are validated.
   */
  private final class Operation {
    private final ProduceRequest request;
    private final ProduceOrigin producer;
    private final List<ProduceResponse.Topic> topics;
    private final PartitionResponses responses;
    private final List<Append> appends;
    private final ValidationBudget budget;
    private final long startMs = clock.getNowMs();
    private Executor executor;
    private int pendingCount = 1;

    Operation(ProduceRequest request, ProduceOrigin producer) {
      this.request = request;
      this.producer = producer;
      responses = new PartitionResponses(replicas, producer);
      topics = new ArrayList<>(request.topicData().size());
      appends = new ArrayList<>(request.topicData().size());
      budget = new ValidationBudget(producer.memory());
      executor = producer.executor();
    }

    void start() {
      for (ProduceRequest.Topic data : request.topicData()) {
        Topic topic = replicas.findTopic(data.name(), data.topicId());
        ErrorCode topicError = checkTopic(data, topic);
        var results = new ProduceResponse.Partition[data.partitionData().size()];
        topics.add(new ProduceResponse.Topic(data.name(), data.topicId(), Arrays.asList(results)));
        for (int slot = 0; slot < results.length; slot++) {
          appends.add(new Append(topic, topicError, data.partitionData().get(slot), results, slot));
        }
      }
      pendingCount += appends.size();
      validateFrom(0);
    }

    private void validateFrom(int firstIndex) {
      for (int index = firstIndex; index < appends.size(); index++) {
        try {
          appends.get(index).validate();
        } catch (ValidationBudget.InlineLimitException _) {
          int nextIndex = index;
          producer
              .bulkExecutor()
              .accept(bulkExecutor -> {
                executor = bulkExecutor;
                budget.allowBulkWork();
                validateFrom(nextIndex);
              });
          return;
        }
      }
      new ProduceAdmission(producer, appends, backlogs).checkResources(clock.getNowMs());
      appends.forEach(Append::start);
      if (request.acks() != 0 && !replicas.getBroker().getLease().isValid(startMs)) {
        // No ISR change may end the wait, and closed producers would fill the request memory.
        producer
            .memory()
            .setCloseListener(() -> executor.execute(() -> appends.forEach(Append::cancelWait)));
      }
      countDown();
    }

    private ErrorCode checkTopic(ProduceRequest.Topic data, @Nullable Topic topic) {
      if (topic == null && !data.topicId().equals(Uuid.ZERO)) {
        return ErrorCode.UNKNOWN_TOPIC_ID;
      }
      String name = topic == null ? data.name() : topic.name();
      if (!producer.caller().authorize(AclOperation.WRITE, ResourceType.TOPIC, name)) {
        return ErrorCode.TOPIC_AUTHORIZATION_FAILED;
      }
      if (topic == null) {
        return ErrorCode.UNKNOWN_TOPIC_OR_PARTITION;
      }
      if (request.acks() < -1 || request.acks() > 1) {
        return ErrorCode.INVALID_REQUIRED_ACKS;
      }
      return TopicNames.isInternal(name) ? ErrorCode.INVALID_TOPIC_EXCEPTION : ErrorCode.NONE;
    }

    private boolean isTransactionAuthorized() {
      String id = request.transactionalId();
      return id != null
          && producer.caller().authorize(AclOperation.WRITE, ResourceType.TRANSACTIONAL_ID, id);
    }

    private void countDown() {
      if (--pendingCount == 0) {
        replicas.getBroker().getCopyPacer().recordProduce(startMs);
        producer.responder().accept(new ProduceResponse(topics, 0, responses.getEndpoints()));
      }
    }

    /** One partition of the request. */
    private final class Append extends ProduceAdmission.Candidate {
      private final @Nullable Topic topic;
      private final int index;
      private final ProduceResponse.Partition[] results;
      private final int slot;
      private final ErrorCode topicError;
      private final @Nullable Records records;
      private long logStartOffset = -1;
      private int targetEpoch = -1;
      private @Nullable RecordBatch received;
      private @Nullable TransactionWatch watch;
      private @Nullable AppendRequest appendRequest;
      private boolean usesLogAppendTime;
      private BatchComparison comparison = BatchComparison.NONE;

      Append(
          @Nullable Topic topic,
          ErrorCode topicError,
          ProduceRequest.Partition partition,
          ProduceResponse.Partition[] results,
          int slot) {
        this.topic = topic;
        this.topicError = topicError;
        index = partition.index();
        records = partition.records();
        this.results = results;
        this.slot = slot;
      }

      void validate() {
        try {
          received = BatchValidator.parse(records, producer.version());
          if (received.isTransactional() && !isTransactionAuthorized()) {
            throw new ApiException(ErrorCode.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);
          }
          if (topicError != ErrorCode.NONE) {
            throw new ApiException(topicError);
          }
          target = replicas.require(topic, index);
          targetEpoch = target.getLeaderEpoch();
          if (received.isTransactional()) {
            watch = new TransactionWatch(target, received.producerId(), received.producerEpoch());
          }
          TopicPolicy policy = target.getPolicy();
          usesLogAppendTime = policy.usesLogAppendTime();
          logStartOffset = target.getLog().getLogStartOffset();
          validBatch = BatchValidator.validate(received, policy, clock.getWallClockMs(), budget);
        } catch (ApiException e) {
          validationFailure = e;
        }
      }

      /** Starts again once the batch has been compared with the one at {@code offset}. */
      private void restartOnceCompared(PartitionReplica replica, RecordBatch batch, long offset) {
        BatchComparison identical = BatchComparator.tryCompareBytes(replica, offset, batch);
        if (identical != null) {
          comparison = identical;
          executor.execute(() -> restart(replica));
          return;
        }
        // The producer's next batch must not overtake this one, which may be new.
        replicas.getBroker().getDeferredBatches().recordRefusal(index, batch, clock.getNowMs());
        replicas
            .getBroker()
            .getDiskExecutor()
            .getExecutor(replica.getStore())
            .execute(() -> {
              try {
                comparison =
                    BatchComparator.compareRecords(
                        replica,
                        offset,
                        batch,
                        /* isValid= */ validationFailure == null,
                        producer.client(),
                        refusedRetries);
              } catch (IOException | MalformedInputException _) {
                validationFailure = new ApiException(ErrorCode.KAFKA_STORAGE_ERROR);
              }
              executor.execute(() -> restart(replica));
            });
      }

      private void restart(PartitionReplica replica) {
        // After a new election, the comparison may describe another log.
        if (replica.getLeaderEpoch() != targetEpoch) {
          validationFailure = new ApiException(ErrorCode.NOT_LEADER_OR_FOLLOWER);
        }
        start();
      }

      private void start() {
        try {
          if (validationFailure != null) {
            if (confirmStoredRetry(validationFailure)) {
              return;
            }
            throw validationFailure;
          }
          PartitionReplica replica = requireNonNull(target);
          RecordBatch batch = requireNonNull(validBatch);
          if (batch.isTransactional()) {
            transactionalAppends.submit(
                new TransactionalAppends.Submission(
                    replica,
                    batch,
                    requireNonNull(request.transactionalId()),
                    producer.version(),
                    producer.client().losesRecordsInRetries(),
                    requireNonNull(watch),
                    executor,
                    guard -> append(replica, batch, guard),
                    this::refuse));
          } else {
            append(replica, batch, null);
          }
        } catch (ApiException e) {
          refuse(e);
        }
      }

      private void refuse(ApiException refusal) {
        if (received != null && received.producerId() >= 0) {
          replicas
              .getBroker()
              .getDeferredBatches()
              .recordRefusal(index, received, clock.getNowMs());
          if (producer.client().raisesEpochAfterGap()
              && target != null
              && refusal.error().isRetriable()) {
            sequenceGaps.recordRetriableRefusal(target, received);
          }
        }
        if (target == null || refusal.error().isRetriable()) {
          fail(convertIfIsolated(refusal));
        } else {
          failOnceConfirmed(target, targetEpoch, refusal);
        }
      }

      /**
       * On {@code refusal} a producer drops the batch or raises its epoch, although a later leader
       * may accept it.
       */
      private void failOnceConfirmed(
          PartitionReplica replica, int leaderEpoch, ApiException refusal) {
        replicas
            .getConfirmer()
            .confirm(
                Set.of(replica),
                executor,
                confirmed ->
                    fail(
                        confirmed.contains(replica, leaderEpoch)
                            ? refusal
                            : new ApiException(ErrorCode.NOT_LEADER_OR_FOLLOWER)));
      }

      private void append(
          PartitionReplica replica, RecordBatch batch, @Nullable VerificationGuard guard) {
        try {
          setResult(replica.append(batch, createRequest(batch), guard));
        } catch (BatchComparison.RequiredException e) {
          restartOnceCompared(replica, batch, e.getOffset());
        } catch (ApiException e) {
          throw producer.client().raisesEpochAfterGap()
              ? sequenceGaps.deferOrRefuse(replica, batch, e)
              : e;
        }
      }

      /** A stored batch can fail validation when it is retried, by its age or a changed config. */
      private boolean confirmStoredRetry(ApiException failure) {
        if (failure.error().isRetriable()
            || target == null
            || received == null
            || received.producerId() < 0) {
          return false;
        }
        try {
          AppendResult result = target.confirmRetry(received, createRequest(received));
          if (result != null) {
            setResult(result);
          }
          return result != null;
        } catch (BatchComparison.RequiredException e) {
          restartOnceCompared(target, received, e.getOffset());
          return true;
        }
      }

      /**
       * The callback is queued behind this request's handler, so the result is set before it runs.
       */
      private AppendRequest createRequest(RecordBatch batch) {
        int batchRecordCount = batch.recordCount();
        int batchBytes = batch.sizeBytes();
        appendRequest =
            new AppendRequest(
                PartitionReplica.ANY_EPOCH,
                request.acks() == -1,
                request.acks() != 0,
                // Without a response the client's timeout means nothing.
                request.acks() == 0 ? Integer.MAX_VALUE : request.timeoutMs(),
                executor,
                error -> completeOnceChecked(error, batchRecordCount, batchBytes),
                producer.client(),
                comparison);
        return appendRequest;
      }

      private void cancelWait() {
        if (appendRequest != null) {
          requireNonNull(target).cancelAppend(appendRequest);
        }
      }

      private void setResult(AppendResult result) {
        results[slot] =
            PartitionResponses.createSuccess(index, result, usesLogAppendTime, logStartOffset);
      }

      private void fail(ApiException refusal) {
        results[slot] = responses.createFailure(topic, index, refusal, logStartOffset);
        traffic.recordProduceError(
            target,
            ErrorCode.forCode(results[slot].errorCode()),
            records == null ? 0 : records.sizeBytes());
        countDown();
      }

      /**
       * An isolated leader may have a successor that it cannot learn of, and a producer does not
       * refresh its metadata for these errors.
       */
      private ApiException convertIfIsolated(ApiException failure) {
        return (failure.error() == ErrorCode.REQUEST_TIMED_OUT
                    || failure.error() == ErrorCode.NOT_ENOUGH_REPLICAS)
                && target != null
                && target.getLeadership().isIsolatedLeader()
            ? new ApiException(ErrorCode.NOT_LEADER_OR_FOLLOWER)
            : failure;
      }

      /** Delays the response and not the append, which keeps a connection's batches in order. */
      private void completeOnceChecked(ErrorCode error, int batchRecordCount, int batchBytes) {
        DeletedTopicCheck check = deletedTopicCheck;
        if (check == null
            || error != ErrorCode.NONE
            || request.acks() == 0
            || check.isConfirmed(requireNonNull(topic))) {
          complete(error, batchRecordCount, batchBytes);
          return;
        }
        var _ =
            check
                .confirmTopic(requireNonNull(topic))
                .thenApply(exists -> exists ? ErrorCode.NONE : ErrorCode.NOT_LEADER_OR_FOLLOWER)
                .thenAcceptAsync(
                    result -> complete(result, batchRecordCount, batchBytes), executor);
      }

      private void complete(ErrorCode error, int batchRecordCount, int batchBytes) {
        if (error != ErrorCode.NONE) {
          ApiException failure = convertIfIsolated(new ApiException(error));
          // The successor may have the batch. A client that assumes otherwise reuses its sequence
          // after an abort, whereas after a timeout it retries until it knows the outcome.
          boolean isAmbiguous =
              failure.error() == ErrorCode.NOT_LEADER_OR_FOLLOWER
                  && requireNonNull(received).isTransactional()
                  && producer.client().assumesRedirectedBatchIsUnstored();
          fail(isAmbiguous ? new ApiException(ErrorCode.REQUEST_TIMED_OUT) : failure);
          return;
        }
        traffic.recordProduce(requireNonNull(target), batchRecordCount, batchBytes);
        countDown();
      }
    }
  }
}
